// Bitcoin spends a P2WPKH output and a Taproot output, and executes the
// transaction in btcd's script engine. Package spend has the signing code.
//
//	go run ./examples/bitcoin
package main

import (
	"context"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/test/chains/bitcoinvm"
	"github.com/dilmun-keyvault/dilmun/test/chains/examples/bitcoin/spend"
	"github.com/dilmun-keyvault/dilmun/test/chains/examples/internal/example"
)

func main() { example.RunTransfer(executeTransfer) }

func executeTransfer(ctx context.Context, vault *client.Client) (*bitcoinvm.Result, error) {
	// The same Label returns the same key on every run.
	segwitKey, err := vault.CreateKey(ctx, client.ECDSA, client.CreateOptions{Label: "example-user"})
	if err != nil {
		return nil, err
	}
	taprootKey, err := vault.CreateKey(ctx, client.BIP340, client.CreateOptions{Label: "example-user"})
	if err != nil {
		return nil, err
	}
	path := []uint32{0, 0}
	sources := []spend.Source{{Key: segwitKey, Path: path}, {Key: taprootKey, Path: path}}

	tx := wire.NewMsgTx(2)
	var spentOutputs []*wire.TxOut
	for index, source := range sources {
		addresses, err := source.Key.DeriveAddresses(client.AddressOptions{Path: source.Path})
		if err != nil {
			return nil, err
		}
		// On a network, the outpoint and the value are those of an unspent output of the address.
		spent, err := buildOutput(addresses.Bitcoin, 50_000)
		if err != nil {
			return nil, err
		}
		spentOutputs = append(spentOutputs, spent)
		tx.AddTxIn(wire.NewTxIn(wire.NewOutPoint(&chainhash.Hash{1}, uint32(index)), nil, nil))
	}
	payment, err := buildOutput("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", 99_000)
	if err != nil {
		return nil, err
	}
	tx.AddTxOut(payment)
	if err := spend.SignInputs(ctx, vault, tx, bitcoinvm.NewFetcher(tx, spentOutputs), sources); err != nil {
		return nil, err
	}

	// On a network: rpcClient.SendRawTransaction(tx, false).
	result, err := bitcoinvm.ExecuteTransaction(tx, spentOutputs)
	return &result, err
}

func buildOutput(encodedAddress string, satoshis int64) (*wire.TxOut, error) {
	decoded, err := address.DecodeAddress(encodedAddress, &chaincfg.MainNetParams)
	if err != nil {
		return nil, err
	}
	script, err := txscript.PayToAddrScript(decoded)
	return wire.NewTxOut(satoshis, script), err
}
