package apiwire

import (
	"maps"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
)

// AddAddresses sets the addresses and the xpub of the key in response, unless it is deleted.
func AddAddresses(response *dilmunv1.GetKeyResponse, bitcoinPrefix string) error {
	options := walletkey.AddressOptions{BitcoinPrefix: bitcoinPrefix}
	id, publicKey, err := DecodePublicKey(response.GetKey())
	if err != nil || response.GetKey().GetState() == StateDeleted {
		return err
	}
	root := walletkey.Root{Scheme: id.Scheme, PublicKey: publicKey, ChainCode: response.GetKey().GetChainCode()}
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
