package client_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log"
	"os"

	"github.com/dilmun-keyvault/dilmun/client"
)

// openVault connects to the cluster of `dilmun cluster up`. One client is enough for a process.
func openVault(ctx context.Context) *client.Client {
	profile, err := client.LoadProfile(os.Getenv("DILMUN_PROFILE"))
	if err != nil {
		log.Fatal(err)
	}
	vault, err := client.New(ctx, profile, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	return vault
}

func Example() {
	ctx := context.Background()
	vault := openVault(ctx)
	defer vault.Close()

	key, err := vault.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: "user-4711"})
	if err != nil {
		log.Fatal(err)
	}
	message := []byte("a transaction")
	signature, err := vault.Sign(ctx, key.ID, message, client.SignOptions{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(ed25519.Verify(key.PublicKey, message, signature.Bytes))
}

func ExampleClient_FindKey() {
	ctx := context.Background()
	vault := openVault(ctx)
	defer vault.Close()

	switch key, err := vault.FindKey(ctx, client.ECDSA, "user-4711"); {
	case client.GetErrorCode(err) == client.CodeKeyNotFound:
		fmt.Println("the user has no wallet")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Println(key.ID)
	}
}

// The inputs of one Bitcoin transaction, each under its own child key.
func ExampleClient_SignBatch() {
	ctx := context.Background()
	vault := openVault(ctx)
	defer vault.Close()

	key, err := vault.CreateKey(ctx, client.ECDSA, client.CreateOptions{Label: "user-4711"})
	if err != nil {
		log.Fatal(err)
	}
	var inputs []client.SignInput
	for index := range uint32(3) {
		digest := sha256.Sum256(fmt.Append(nil, "input ", index))
		inputs = append(inputs, client.SignInput{KeyID: key.ID, Message: digest[:], SignOptions: client.SignOptions{
			Derivation: client.Derivation{Path: []uint32{0, index}},
		}})
	}
	results, err := vault.SignBatch(ctx, inputs)
	if err != nil {
		log.Fatal(err)
	}
	for _, result := range results {
		if result.Err != nil {
			log.Fatal(result.Err)
		}
		fmt.Printf("%x\n", result.Signature.Bytes)
	}
}

// Only a rejection shows that a change will never take effect.
func ExampleIsRejected() {
	ctx := context.Background()
	vault := openVault(ctx)
	defer vault.Close()

	switch _, err := vault.DisableKey(ctx, os.Getenv("KEY_ID")); {
	case err == nil:
		fmt.Println("the key is disabled")
	case client.IsRejected(err):
		fmt.Println("the key is unchanged:", err)
	default:
		fmt.Println("the key may still be disabled; repeat the call:", err)
	}
}
