package chains

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"
	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethereum "github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

const accessKeyID, secretAccessKey = "AKIDEXAMPLE", "example/secret+key"

// startAgent returns the socket and the loopback KMS endpoint of a new agent.
func (c *cluster) startAgent(t *testing.T, profilePath string, flags ...string) (socketPath, endpoint string) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o700))
	path := filepath.Join(directory, "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = "+accessKeyID+"\naws_secret_access_key = "+secretAccessKey+"\n"), 0o600))
	socketPath = filepath.Join(directory, "agent.sock")
	agent := c.buildCommand(t, profilePath, append([]string{"agent", "--socket", socketPath, "--kms-listen", "127.0.0.1:0", "--kms-credentials", path}, flags...)...)
	output, err := agent.StdoutPipe()
	require.NoError(t, err)
	agent.Stderr = t.Output()
	require.NoError(t, agent.Start())
	t.Cleanup(func() { _ = agent.Wait() }) // The end of the test kills it.
	var started struct {
		Address string `json:"kms_address"`
	}
	require.NoError(t, json.NewDecoder(output).Decode(&started))
	return socketPath, "http://" + started.Address
}

func TestUnmodifiedAWSClientsSignThroughTheAgent(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	c := startCluster(t)
	_, endpoint := c.startAgent(t, c.GetProfilePath())
	ctx, message := t.Context(), []byte("transfer")
	openClient := func(secret string) *kms.Client {
		return kms.New(kms.Options{Region: "eu-west-1", BaseEndpoint: &endpoint, Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secret, "")})
	}
	service, digest, ecdsaKey := openClient(secretAccessKey), sha256.Sum256(message), c.keys[client.ECDSA]

	t.Run("ECDSA", func(t *testing.T) {
		described, err := service.GetPublicKey(ctx, &kms.GetPublicKeyInput{KeyId: aws.String("alias/ecdsa-secp256k1/" + exampleLabel)})
		require.NoError(t, err)
		require.Equal(t, types.KeySpecEccSecgP256k1, described.KeySpec)
		var info struct {
			Algorithm pkix.AlgorithmIdentifier
			PublicKey asn1.BitString
		}
		_, err = asn1.Unmarshal(described.PublicKey, &info)
		require.NoError(t, err)
		require.Len(t, info.PublicKey.Bytes, 65)
		publicKey, err := btcec.ParsePubKey(info.PublicKey.Bytes)
		require.NoError(t, err)
		for _, input := range []*kms.SignInput{
			{KeyId: described.KeyId, Message: message}, {KeyId: &ecdsaKey.ID, Message: message, MessageType: types.MessageTypeRaw},
			{KeyId: aws.String("alias/" + exampleLabel), Message: digest[:], MessageType: types.MessageTypeDigest},
		} {
			input.SigningAlgorithm = types.SigningAlgorithmSpecEcdsaSha256
			signed, err := service.Sign(ctx, input)
			require.NoError(t, err)
			signature, err := ecdsa.ParseDERSignature(signed.Signature)
			require.NoError(t, err)
			require.True(t, signature.Verify(digest[:], publicKey))
		}
	})

	t.Run("Ed25519", func(t *testing.T) {
		key, err := c.vault.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: "fee-payer"})
		require.NoError(t, err)
		name := aws.String("arn:aws:kms:eu-west-1:111122223333:alias/fee-payer")
		described, err := service.GetPublicKey(ctx, &kms.GetPublicKeyInput{KeyId: name})
		require.NoError(t, err)
		publicKey, err := x509.ParsePKIXPublicKey(described.PublicKey)
		require.NoError(t, err)
		input := &kms.SignInput{KeyId: name, Message: message, SigningAlgorithm: types.SigningAlgorithmSpecEd25519Sha512}
		signed, err := service.Sign(ctx, input)
		require.NoError(t, err)
		require.True(t, ed25519.Verify(publicKey.(ed25519.PublicKey), message, signed.Signature))

		_, err = c.vault.ScheduleDeletion(ctx, key.ID, time.Hour, nil)
		require.NoError(t, err)
		_, err = service.Sign(ctx, input)
		require.ErrorAs(t, err, new(*types.KMSInvalidStateException))
		record, err := service.DescribeKey(ctx, &kms.DescribeKeyInput{KeyId: name})
		require.NoError(t, err)
		require.Equal(t, [3]any{key.ID, types.KeyStatePendingDeletion, types.KeySpecEccNistEdwards25519}, [3]any{*record.KeyMetadata.KeyId, record.KeyMetadata.KeyState, record.KeyMetadata.KeySpec})
	})

	t.Run("refusals", func(t *testing.T) {
		for cause, input := range map[string]*kms.SignInput{
			"NotFoundException":             {KeyId: aws.String("alias/unused")},
			"InvalidKeyUsageException":      {KeyId: &c.keys[client.Ed25519].ID},
			"UnsupportedOperationException": {KeyId: &c.keys[client.BIP340].ID},
			"DryRun":                        {KeyId: &ecdsaKey.ID, DryRun: aws.Bool(true)},
			"ValidationException":           {KeyId: &ecdsaKey.ID, MessageType: types.MessageTypeDigest},
		} {
			input.Message, input.SigningAlgorithm = message, types.SigningAlgorithmSpecEcdsaSha256
			_, err := service.Sign(ctx, input)
			require.ErrorContains(t, err, cause)
		}
		_, err := service.GetPublicKey(ctx, &kms.GetPublicKeyInput{KeyId: aws.String("alias/" + exampleLabel)})
		require.ErrorContains(t, err, "two schemes")
		_, err = service.ListKeys(ctx, &kms.ListKeysInput{})
		require.ErrorContains(t, err, "UnknownOperationException")
		_, err = openClient("wrong").Sign(ctx, &kms.SignInput{KeyId: &ecdsaKey.ID, Message: message, SigningAlgorithm: types.SigningAlgorithmSpecEcdsaSha256})
		require.ErrorContains(t, err, "InvalidSignatureException")
	})

	t.Run("cast", func(t *testing.T) {
		if _, err := exec.LookPath("cast"); err != nil {
			t.Skip("Foundry's cast is not installed")
		}
		command := exec.CommandContext(ctx, "cast", "mktx", "--aws", "--rpc-url", endpoint, "--chain", "1", "--nonce", "0", "--gas-limit", "21000", "--gas-price", "2gwei",
			"--priority-gas-price", "1gwei", "--value", "7", "0x1111111111111111111111111111111111111111")
		command.Env = []string{
			"HOME=" + t.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + endpoint, "AWS_REGION=eu-west-1",
			"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey, "AWS_KMS_KEY_ID=alias/ecdsa-secp256k1/" + exampleLabel,
		}
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		var transaction ethereum.Transaction
		require.NoError(t, transaction.UnmarshalBinary(hexutil.MustDecode(strings.TrimSpace(string(output)))))
		sender, err := ethereum.Sender(ethereum.LatestSignerForChainID(transaction.ChainId()), &transaction)
		require.NoError(t, err)
		addresses, err := ecdsaKey.DeriveAddresses(client.AddressOptions{})
		require.NoError(t, err)
		require.Equal(t, addresses.Ethereum, sender.Hex())
	})
}
