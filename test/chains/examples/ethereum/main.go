// Ethereum signs a transfer of 1 ETH with go-ethereum, and prints it. To execute it in an EVM:
//
//	go run ./examples/ethereum | node ../../sdk/typescript/build/examples/submit.js
package main

import (
	"context"
	"encoding/hex"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/test/chains/examples/internal/example"
)

func main() { example.RunTransfer(signTransfer) }

func signTransfer(ctx context.Context, vault *client.Client) (*example.SignedTransaction, error) {
	// The same Label returns the same key on every run.
	key, err := vault.CreateKey(ctx, client.ECDSA, client.CreateOptions{Label: "example-user"})
	if err != nil {
		return nil, err
	}
	path := []uint32{0, 0}
	addresses, err := key.DeriveAddresses(client.AddressOptions{Path: path})
	if err != nil {
		return nil, err
	}

	chainID, recipient := big.NewInt(1), common.HexToAddress("0x1111111111111111111111111111111111111111")
	tx := types.NewTx(&types.DynamicFeeTx{
		ChainID: chainID, Nonce: 0, To: &recipient, Value: big.NewInt(params.Ether),
		Gas: 21_000, GasFeeCap: big.NewInt(20 * params.GWei), GasTipCap: big.NewInt(params.GWei),
	})
	signer := types.LatestSignerForChainID(chainID)
	signature, err := vault.Sign(ctx, key.ID, signer.Hash(tx).Bytes(), client.SignOptions{Derivation: client.Derivation{Path: path}})
	if err != nil {
		return nil, err
	}
	if tx, err = tx.WithSignature(signer, append(signature.Bytes, signature.RecoveryID)); err != nil {
		return nil, err
	}

	// On a network: ethClient.SendTransaction(ctx, tx).
	encoded, err := tx.MarshalBinary()
	return &example.SignedTransaction{Chain: "ethereum", Sender: addresses.Ethereum, Transaction: hex.EncodeToString(encoded)}, err
}
