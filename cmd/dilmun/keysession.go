package main

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// sessionFile is the result of `key delegate`. Only Certificate is read; the other fields repeat it for people.
type sessionFile struct {
	KeyID            string    `json:"key_id"`
	SessionPublicKey hexBytes  `json:"session_public_key"`
	ExpiresAt        time.Time `json:"expires_at"`
	Certificate      hexBytes  `json:"certificate"`
}

type keyDelegateCommand struct {
	keyArgument
	OwnerKey         privateKeyFlag `required:"" placeholder:"FILE|passkey:FILE" help:"Private key of a current owner of the key, in PEM."`
	SessionPublicKey publicKeyFlag  `required:"" placeholder:"HEX|FILE" help:"The Ed25519 or P-256 key that may sign."`
	ExpiresIn        time.Duration  `required:"" placeholder:"24h" help:"The lifetime of the session; at most 720h."`
	OutputFile       string         `name:"out" required:"" type:"path" placeholder:"FILE" help:"The file for the certificate."`
}

func (c *keyDelegateCommand) Run(ctx context.Context, app *application, sdk *client.Client) (err error) {
	// A mistaken --out must not replace the owner's or the session's private key.
	if _, err := loadSessionFile(c.OutputFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--out replaces only an earlier certificate: %w", err)
	}
	if err := checkWritable(c.OutputFile); err != nil {
		return err
	}
	file := sessionFile{KeyID: c.KeyID, SessionPublicKey: c.SessionPublicKey.encoded}
	if file.Certificate, err = sdk.Delegate(ctx, c.KeyID, c.OwnerKey.signer, file.SessionPublicKey, time.Now().Add(c.ExpiresIn)); err != nil {
		return err
	}
	certificate, _, _ := auth.CutSessionCertificate(file.Certificate) // Delegate has encoded it.
	file.ExpiresAt = time.UnixMilli(certificate.ExpiresAtMS).UTC()
	text, _ := json.Marshal(file) // The expiry is within 30 days, so it encodes.
	if err := atomicfile.Write(c.OutputFile, append(text, '\n'), 0o644); err != nil {
		return err
	}
	return app.printResult(file, "The session key signs with key %s until %s. Its certificate is %s.", c.KeyID, file.ExpiresAt.Format(time.RFC3339), c.OutputFile)
}

type keyRevokeSessionsCommand struct {
	keyArgument
	ownerKeyFlags
}

func (c *keyRevokeSessionsCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	return app.printKey(sdk.RevokeSessions(ctx, c.KeyID, c.OwnerKey.signer))
}

func loadSessionFile(path string) (file sessionFile, err error) {
	text, err := inputfile.ReadText(path, inputfile.MaxSize)
	if err == nil && (json.Unmarshal(text, &file) != nil || len(file.Certificate) == 0) {
		err = fmt.Errorf("%s is no result of `dilmun key delegate`", path)
	}
	return file, err
}

// signerFlags select who approves a signature.
type signerFlags struct {
	OwnerKey           privateKeyFlag `xor:"signer" placeholder:"FILE|passkey:FILE" help:"Private key of a current owner of the key, in PEM."`
	SessionKey         privateKeyFlag `xor:"signer" and:"session" placeholder:"FILE" help:"Private key of a session key, in PEM."`
	SessionCertificate string         `and:"session" placeholder:"FILE" help:"The result of key delegate for that session key."`
}

// loadSigner returns nil if no flag is set.
func (f signerFlags) loadSigner() (crypto.Signer, error) {
	if f.SessionCertificate == "" {
		return f.OwnerKey.signer, nil
	}
	file, err := loadSessionFile(f.SessionCertificate)
	if err != nil {
		return nil, err
	}
	return client.NewSessionSigner(file.Certificate, f.SessionKey.signer)
}
