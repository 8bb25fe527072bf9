package volepool_test

import (
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/volepool"
)

func init() { volepool.RegisterECDSA = ecdsa.Register }
