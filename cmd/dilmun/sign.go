package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// signTimeout is less than the SDK's, so that a refusal comes within 2 s of the start of the process, also on a busy machine.
const signTimeout = 1500 * time.Millisecond

// pathFlag is a non-hardened BIP-32 path.
type pathFlag struct{ indexes []uint32 }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *pathFlag) UnmarshalText(text []byte) (err error) {
	f.indexes, err = client.ParsePath(string(text))
	return err
}

// merkleRootFlag is hexBytes, but not empty: "0x$UNSET" would select the address without a script tree.
type merkleRootFlag []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *merkleRootFlag) UnmarshalText(text []byte) error {
	err := (*hexBytes)(f).UnmarshalText(text)
	if err == nil && len(*f) == 0 {
		return errors.New("the value is empty; give it 32 bytes, or omit it")
	}
	return err
}

type derivationFlags struct {
	Path       pathFlag       `placeholder:"0/5" help:"Use the child key at this non-hardened BIP-32 path."`
	Taproot    bool           `help:"Use the Taproot output key of a bip340 key."`
	MerkleRoot merkleRootFlag `placeholder:"H" help:"Root of the Taproot script tree."`
}

func (f derivationFlags) getDerivation() client.Derivation {
	return client.Derivation{Path: f.Path.indexes, Taproot: f.Taproot, MerkleRoot: f.MerkleRoot}
}

type signCommand struct {
	keyArgument
	MessageHex  hexBytes `xor:"message" placeholder:"H" help:"The message: up to 64 KiB for ed25519, and 32 bytes for the other schemes."`
	MessageFile string   `xor:"message" placeholder:"FILE" help:"Read the raw message from a file, or from standard input if FILE is -."`
	derivationFlags
	signerFlags
	RequestID string `placeholder:"ID" help:"Identifies the request in the signers' audit logs."`
}

type signResult struct {
	Signature  hexBytes `json:"signature"`
	RecoveryID *byte    `json:"recovery_id,omitempty"`
	PublicKey  hexBytes `json:"public_key"`
	Epoch      uint64   `json:"epoch"`
	Signers    []int    `json:"signers"`
}

// Validate is called by the parser, so that a missing message is a usage error.
func (c *signCommand) Validate() error {
	if c.MessageHex == nil && c.MessageFile == "" {
		return errors.New("the message is missing; pass --message-hex H or --message-file FILE")
	}
	return nil
}

func (c *signCommand) readMessage() (message []byte, err error) {
	switch c.MessageFile {
	case "":
		return c.MessageHex, nil
	case "-":
		message, err = inputfile.ReadAll(os.Stdin, auth.MaxMessageSize)
	default:
		message, err = inputfile.ReadBytes(c.MessageFile, auth.MaxMessageSize)
	}
	if err != nil {
		return nil, fmt.Errorf("--message-file: %w", err)
	}
	return message, nil
}

func (c *signCommand) Run(ctx context.Context, app *application) error {
	message, err := readUntilSignal(c.readMessage)
	if err != nil {
		return err
	}
	signer, err := c.loadSigner()
	if err != nil {
		return err
	}
	// For one signature, the handshakes with 7 members cost more than they save.
	sdk, err := app.openClientWith(ctx, client.Options{DisableDirectSigning: true, Timeout: signTimeout})
	if err != nil {
		return err
	}
	defer sdk.Close()
	signature, err := sdk.Sign(ctx, c.KeyID, message, client.SignOptions{Derivation: c.getDerivation(), Owner: signer, RequestID: c.RequestID})
	if err != nil {
		return err
	}
	result := signResult{Signature: signature.Bytes, PublicKey: signature.PublicKey, Epoch: signature.Epoch, Signers: signature.Signers}
	var recoveryID string
	if signature.Scheme == client.ECDSA {
		result.RecoveryID, recoveryID = &signature.RecoveryID, strconv.Itoa(int(signature.RecoveryID))
	}
	return app.printResult(result, "%s", formatFields([]field{
		{"signature", result.Signature.String()}, {"recovery ID", recoveryID}, {"public key", result.PublicKey.String()},
		{"epoch", strconv.FormatUint(result.Epoch, 10)}, {"signers", fmt.Sprint(result.Signers)},
	}))
}
