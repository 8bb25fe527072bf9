package apiwire

import (
	"fmt"
	"maps"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
)

// DecodeRoot is DecodePublicKey, and also returns the fields from which children and xpubs derive.
func DecodeRoot(key *dilmunv1.Key) (keyid.ID, walletkey.Root, error) {
	id, publicKey, err := DecodePublicKey(key)
	if err != nil {
		return id, walletkey.Root{}, err
	}
	origin, err := DecodeOrigin(key.GetOrigin())
	if err != nil {
		// The code of err would blame the request.
		return id, walletkey.Root{}, fmt.Errorf("the record of key %v has the invalid depth %d", id, key.GetOrigin().GetDepth())
	}
	return id, walletkey.Root{Scheme: id.Scheme, PublicKey: publicKey, ChainCode: key.GetChainCode(), Origin: origin}, nil
}

// AddAddresses sets the addresses and the xpub of the key in response, unless it is deleted.
func AddAddresses(response *dilmunv1.GetKeyResponse, bitcoinPrefix string) error {
	options := walletkey.AddressOptions{BitcoinPrefix: bitcoinPrefix}
	_, root, err := DecodeRoot(response.GetKey())
	if err != nil || response.GetKey().GetState() == StateDeleted {
		return err
	}
	addresses, err := root.DeriveAddresses(options)
	if err != nil {
		return err
	}
	response.Addresses = map[string]string{"solana": addresses.Solana, "ethereum": addresses.Ethereum, "bitcoin": addresses.Bitcoin}
	maps.DeleteFunc(response.Addresses, func(_, address string) bool { return address == "" })
	if root.Scheme != keyid.Ed25519 {
		response.Xpub, err = root.DeriveXpub(options)
	}
	return err
}
