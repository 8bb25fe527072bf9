// Solana signs a transfer of 1 SOL with solana-go, and prints it. To execute it in a Solana VM:
//
//	go run ./examples/solana | node ../../sdk/typescript/build/examples/submit.js
package main

import (
	"context"
	"encoding/hex"

	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/system"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/test/chains/examples/internal/example"
)

func main() { example.RunTransfer(signTransfer) }

func signTransfer(ctx context.Context, vault *client.Client) (*example.SignedTransaction, error) {
	// The same Label returns the same key on every run.
	key, err := vault.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: "example-user"})
	if err != nil {
		return nil, err
	}
	sender := solana.PublicKeyFromBytes(key.PublicKey)

	var blockhash solana.Hash // On a network: the result of rpcClient.GetLatestBlockhash.
	recipient := solana.MustPublicKeyFromBase58("4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi")
	transfer := system.NewTransferInstruction(solana.LAMPORTS_PER_SOL, sender, recipient).Build()
	tx, err := solana.NewTransaction([]solana.Instruction{transfer}, blockhash, solana.TransactionPayer(sender))
	if err != nil {
		return nil, err
	}
	message, err := tx.Message.MarshalBinary()
	if err != nil {
		return nil, err
	}
	signature, err := vault.Sign(ctx, key.ID, message, client.SignOptions{})
	if err != nil {
		return nil, err
	}
	tx.Signatures = []solana.Signature{solana.SignatureFromBytes(signature.Bytes)}

	// On a network: rpcClient.SendTransaction(ctx, tx).
	encoded, err := tx.MarshalBinary()
	return &example.SignedTransaction{Chain: "solana", Sender: sender.String(), Transaction: hex.EncodeToString(encoded)}, err
}
