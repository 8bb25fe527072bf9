// Passkey serves a wallet whose owner is a passkey, and whose recovery owner is a code that the user keeps.
//
//	dilmun cluster up --dir cluster
//	DILMUN_PROFILE=cluster/profile.json go run ./examples/passkey
//
// It stores nothing: a label finds each wallet. A real backend also authenticates its users.
package main

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

const (
	relyingPartyID = "localhost"
	// recoveryDelay is the minimum. A real wallet allows days.
	recoveryDelay = 5 * time.Minute
	maxBodySize   = 4 << 10
)

//go:embed index.html wallet.js
var pageFiles embed.FS

type backend struct {
	vault  *client.Client
	origin string
	// signatureChannels holds a chan []byte for each statement that waits for a browser's signature.
	signatureChannels sync.Map
}

// walletRequest is the body of each operation.
type walletRequest struct {
	User    string
	Message string
	// NewPasskey is a SubjectPublicKeyInfo, and RecoveryKey an Ed25519 public key.
	NewPasskey, RecoveryKey []byte
}

func main() {
	port := flag.Int("port", 8080, "the port on localhost, which is part of each passkey's origin")
	flag.Parse()
	log.Fatal(serveWallets(*port))
}

func serveWallets(port int) error {
	profile, err := client.LoadProfile(os.Getenv("DILMUN_PROFILE"))
	if err != nil {
		return err
	}
	vault, err := client.New(context.Background(), profile, client.Options{})
	if err != nil {
		return err
	}
	defer vault.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return err
	}
	b := &backend{vault: vault, origin: fmt.Sprintf("http://localhost:%d", listener.Addr().(*net.TCPAddr).Port)}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(pageFiles))
	mux.HandleFunc("POST /wallet/{operation}", b.handleOperation)
	mux.HandleFunc("POST /signature/{id}", b.handleSignature)
	fmt.Println(b.origin)
	server := &http.Server{Handler: http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxBodySize)), ReadHeaderTimeout: time.Minute}
	return server.Serve(listener)
}

// handleOperation answers with one line of JSON per statement to sign, and then the result.
func (b *backend) handleOperation(w http.ResponseWriter, r *http.Request) {
	user := browser{b, w, r.Context()}
	var request walletRequest
	var result any
	err := json.NewDecoder(r.Body).Decode(&request)
	if err == nil {
		result, err = b.runOperation(r.Context(), user, r.PathValue("operation"), request)
	}
	if err != nil {
		result = map[string]string{"error": err.Error()}
	}
	if err := user.sendLine(result); err != nil {
		log.Print(err)
	}
}

func (b *backend) runOperation(ctx context.Context, user browser, operation string, request walletRequest) (any, error) {
	if operation == "create" {
		return formatWallet(b.createWallet(ctx, user, request))
	}
	key, err := b.vault.FindKey(ctx, client.Ed25519, request.User)
	if err != nil {
		return nil, err
	}
	passkey, recoveryKey, err := decodeOwners(key.Owner)
	if err != nil {
		return nil, err
	}
	owner := user.newPasskeySigner("passkey", passkey)
	switch operation {
	case "sign":
		signature, err := b.vault.Sign(ctx, key.ID, []byte(request.Message), client.SignOptions{Owner: owner})
		if err != nil {
			return nil, err
		}
		return map[string][]byte{"signature": signature.Bytes}, nil
	case "recover":
		newPasskey, err := b.parsePasskey(request.NewPasskey)
		if err != nil {
			return nil, err
		}
		return formatWallet(b.vault.StartRecovery(ctx, key.ID, recoverySigner{user, recoveryKey}, user.newPasskeySigner("newPasskey", newPasskey)))
	case "cancel":
		return formatWallet(b.vault.CancelRecovery(ctx, key.ID, owner))
	}
	return formatWallet(key, nil)
}

func (b *backend) createWallet(ctx context.Context, user browser, request walletRequest) (*client.Key, error) {
	passkey, err := b.parsePasskey(request.NewPasskey)
	if err != nil {
		return nil, err
	}
	passkeyOwner, passkeyErr := client.EncodeOwner(passkey)
	recoveryOwner, recoveryErr := client.EncodeOwner(ed25519.PublicKey(request.RecoveryKey))
	if err := errors.Join(passkeyErr, recoveryErr); err != nil {
		return nil, err
	}
	owner, err := client.OwnerSet{Owners: [][]byte{passkeyOwner}, RecoveryOwner: recoveryOwner, RecoveryDelay: recoveryDelay}.Encode()
	if err != nil {
		return nil, err
	}
	// The signatures show that the user can sign for the wallet and recover it, before it has an address.
	signers := []crypto.Signer{user.newPasskeySigner("newPasskey", passkey), recoverySigner{user, request.RecoveryKey}}
	return b.vault.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: request.User, Owner: owner, OwnerSigners: signers})
}

func (b *backend) parsePasskey(subjectPublicKeyInfo []byte) (client.Passkey, error) {
	parsed, err := x509.ParsePKIXPublicKey(subjectPublicKeyInfo)
	// EncodeOwner refuses the nil that another algorithm gives.
	publicKey, _ := parsed.(*ecdsa.PublicKey)
	return client.Passkey{PublicKey: publicKey, RelyingPartyID: relyingPartyID, Origin: b.origin}, err
}

func decodeOwners(owner []byte) (passkey client.Passkey, recoveryKey ed25519.PublicKey, err error) {
	set, err := client.DecodeOwnerSet(owner)
	if err != nil || len(set.RecoveryOwner) == 0 {
		return passkey, nil, errors.New("the key with this label is not a passkey wallet")
	}
	passkey, err = client.DecodePasskey(set.Owners[0])
	return passkey, set.RecoveryOwner, err
}

// describeOwners adds the public keys in owner to wallet, encoded as in a walletRequest.
func describeOwners(wallet map[string]any, passkeyField string, owner []byte) error {
	passkey, recoveryKey, err := decodeOwners(owner)
	if err != nil {
		return err
	}
	wallet["recoveryKey"] = recoveryKey
	wallet[passkeyField], err = x509.MarshalPKIXPublicKey(passkey.PublicKey)
	return err
}

func formatWallet(key *client.Key, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	addresses, err := key.DeriveAddresses(client.AddressOptions{})
	wallet := map[string]any{"keyId": key.ID, "address": addresses.Solana}
	if key.Recovery != nil {
		wallet["recoverAt"] = key.Recovery.RecoverAt
		err = errors.Join(err, describeOwners(wallet, "newPasskey", key.Recovery.Owner))
	}
	return wallet, errors.Join(err, describeOwners(wallet, "passkey", key.Owner))
}
