package main

import (
	"errors"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

var errBuildKeepsSecrets = errors.New("this binary was built without GOEXPERIMENT=runtimesecret, so it cannot erase secrets from memory and runs only local clusters; " +
	"install the release archive, or run `source scripts/release.env && go build ./cmd/dilmun` in a checkout (see docs/install.md)")

// checkBuild refuses a fleet's node unless hasErasure, which is erase.IsBuilt.
func checkBuild(config node.Config, hasErasure bool) error {
	if hasErasure || localcluster.IsClusterDirectory(filepath.Dir(config.TopologyFile)) {
		return nil
	}
	return errBuildKeepsSecrets
}
