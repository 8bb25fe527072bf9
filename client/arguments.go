package client

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"reflect"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// isAbsent also holds for an interface with a nil pointer or an empty slice, such as an unset ed25519.PrivateKey.
func isAbsent(argument any) bool {
	switch value := reflect.ValueOf(argument); value.Kind() {
	case reflect.Invalid:
		return true
	case reflect.Pointer, reflect.Func, reflect.Map:
		return value.IsNil()
	case reflect.Slice:
		return value.Len() == 0
	}
	return false
}

// getSignerOwner returns the owner that signer signs as, or an empty one if signer is absent.
func getSignerOwner(signer crypto.Signer) (auth.Owner, error) {
	if isAbsent(signer) {
		return nil, nil
	}
	// The methods of a key of another size panic.
	if key, ok := reflect.Indirect(reflect.ValueOf(signer)).Interface().(ed25519.PrivateKey); ok && len(key) != ed25519.PrivateKeySize {
		return nil, apierror.New(apierror.InvalidArgument,
			"the owner's Ed25519 private key has %d bytes, expected %d; expand a seed with ed25519.NewKeyFromSeed", len(key), ed25519.PrivateKeySize)
	}
	return auth.NewOwner(signer.Public())
}

func validateConfiguration(profile *Profile, options Options) error {
	switch {
	case profile == nil:
		return apierror.New(apierror.InvalidArgument, "profile is nil; pass a result of LoadProfile")
	case options.Timeout < 0:
		return apierror.New(apierror.InvalidArgument, "Options.Timeout is %v, expected a positive duration, or 0 for the default", options.Timeout)
	case options.Protocol > ProtocolJSON:
		return apierror.New(apierror.InvalidArgument, "Options.Protocol is %d, expected ProtocolConnect, ProtocolGRPC or ProtocolJSON", options.Protocol)
	}
	if err := topology.ValidateNamespace(cmp.Or(profile.Namespace, topology.DefaultNamespace)); err != nil {
		return apierror.New(apierror.InvalidArgument, "the profile's %v", err)
	}
	return nil
}
