package main

import (
	"runtime"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
)

type versionCommand struct{}

func (versionCommand) Run(app *application) error {
	name, platform := release.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
	return app.printResult(object{"version": name, "go_version": runtime.Version(), "platform": platform}, "dilmun %s (%s, %s)", name, runtime.Version(), platform)
}
