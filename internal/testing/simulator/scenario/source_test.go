package scenario

import (
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The load cases have 7 members, which use helpers by themselves. docs/testing.md says how to run them with OT alone.

func TestECDSARecoversUnderLoadWithBothSources(t *testing.T) {
	signingtest.RunWithSource(t, signingtest.SourceBoth, TestECDSARecoversUnderLoad)
}

func TestCorruptSignersCauseNoRefusalUnderLoadWithBothSources(t *testing.T) {
	signingtest.RunWithSource(t, signingtest.SourceBoth, TestCorruptSignersCauseNoRefusalUnderLoad)
}
