package frost

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const secp = curve.Secp256k1

// hexBytes stays nil for a JSON null, and is empty for "".
type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode([]byte{}, text)
	return err
}

// vectorCase has the fields of every BIP-445 test case but those of nonce_gen.json.
type vectorCase struct {
	ID                 int          `json:"tc_id"`
	Signer             seat.Index   `json:"signer_id"`
	Signers            []int        `json:"ids"`
	SignerPosition     int          `json:"signer_index"`
	PublicShareIndexes []int        `json:"pubshare_indices"`
	CommitmentIndexes  []int        `json:"pubnonce_indices"`
	TweakIndexes       []int        `json:"tweak_indices"`
	IsXOnly            []bool       `json:"is_xonly"`
	ShareIndex         int          `json:"secshare_index"`
	NonceIndex         int          `json:"secnonce_index"`
	Aggregate          hexBytes     `json:"aggnonce"`
	Message            hexBytes     `json:"msg"`
	Partial            hexBytes     `json:"psig"`
	Partials           []hexBytes   `json:"psigs"`
	Expected           hexBytes     `json:"expected"`
	Error              *vectorError `json:"error"`
}

type vectorError struct {
	Contribution string `json:"contrib"`
	Message      string `json:"message"`
}

type vectorGroup struct {
	Threshold        int          `json:"t"`
	MemberCount      int          `json:"n"`
	PublicKey        hexBytes     `json:"thresh_pk"`
	PublicShares     []hexBytes   `json:"pubshares"`
	Commitments      []hexBytes   `json:"pubnonces"`
	Shares           []hexBytes   `json:"secshares"`
	Nonces           []hexBytes   `json:"secnonces"`
	Tweaks           []hexBytes   `json:"tweaks"`
	Valid            []vectorCase `json:"valid_tests"`
	Errors           []vectorCase `json:"error_tests"`
	SignErrors       []vectorCase `json:"sign_error_tests"`
	VerifyFailures   []vectorCase `json:"verify_fail_tests"`
	VerifyErrorCases []vectorCase `json:"verify_error_tests"`
}

// errArguments represents the checks that BIP-445 makes on lists of
// identifiers, public shares and tweaks. This package takes a seat.Set and no
// public shares, so the test makes those checks when it converts the lists.
var errArguments = errors.New("the argument lists are inconsistent")

func (e *vectorError) getExpectedError() error {
	if expected, isKnown := map[string]error{
		"pubnonce": ErrInvalidCommitment, "aggnonce": ErrInvalidCommitment, "psig": ErrInvalidPartial,
		"The signer's id is missing from the ids list.":                       ErrInvalidSigners,
		"The first half of secnonce is out of range.":                         ErrSpentNonce,
		"The second half of secnonce is out of range.":                        ErrSpentNonce,
		"The secshare is out of range.":                                       ErrInvalidShare,
		"The tweak value is out of range.":                                    ErrInvalidTweak,
		"The tweaked threshold public key must not be the point at infinity.": ErrInvalidTweak,
		"The psigs and ids lists must have the same length.":                  ErrInvalidPartial,
	}[e.Contribution+e.Message]; isKnown {
		return expected
	}
	return errArguments
}

func (c *vectorCase) requireOutcome(t *testing.T, actual []byte, err error) {
	if c.Error != nil {
		require.ErrorIs(t, err, c.Error.getExpectedError(), "case %d", c.ID)
		return
	}
	require.NoError(t, err, "case %d", c.ID)
	require.Equal(t, []byte(c.Expected), actual, "case %d", c.ID)
}

func readVectorGroups(t *testing.T, name string) []vectorGroup {
	var file struct {
		Groups []vectorGroup `json:"test_groups"`
	}
	require.NoError(t, json.Unmarshal(testenv.ReadVectors(t, "bip445-0.14.1/"+name), &file))
	require.NotEmpty(t, file.Groups)
	return file.Groups
}

func (g *vectorGroup) convertSigners(c *vectorCase) (signers seat.Set, err error) {
	for _, id := range c.Signers {
		if id >= g.MemberCount || signers.Has(seat.Index(id)) {
			return 0, errArguments
		}
		signers = signers.With(seat.Index(id))
	}
	if signers.GetSize() < g.Threshold || g.MemberCount > 128 || len(c.TweakIndexes) != len(c.IsXOnly) || !slices.ContainsFunc(g.PublicKey, func(b byte) bool { return b != 0 }) {
		return 0, errArguments
	}
	if c.PublicShareIndexes == nil {
		return signers, nil
	}
	sum := new(curve.Point).SetIdentity(secp)
	for position, id := range c.Signers {
		var share curve.Point
		if share.Decode(secp, g.PublicShares[c.PublicShareIndexes[position]]) != nil {
			return 0, errArguments
		}
		sum.Add(sum, share.Multiply(new(curve.Scalar).SetLagrange(secp, signers, seat.Index(id)), &share))
	}
	if !bytes.Equal(sum.Encode(), g.PublicKey) {
		return 0, errArguments
	}
	return signers, nil
}

// decompressCommitment reads the encoding of BIP-445. Unlike Decode, it admits the identity.
func decompressCommitment(compressed []byte) (m Commitment, err error) {
	size := len(compressed) / 2
	if errors.Join(m.points[0].Decode(secp, compressed[:size]), m.points[1].Decode(secp, compressed[size:])) != nil {
		return Commitment{}, ErrInvalidCommitment
	}
	return m, nil
}

// decodeCompressed passes a commitment of BIP-445 through the wire encoding.
func (m *Commitment) decodeCompressed(compressed []byte) error {
	decompressed, err := decompressCommitment(compressed)
	if err != nil {
		return err
	}
	return m.Decode(secp, decompressed.AppendEncoding(nil))
}

func (g *vectorGroup) aggregateCommitments(c *vectorCase) (Commitment, error) {
	if len(c.CommitmentIndexes) == 0 {
		return Commitment{}, errArguments
	}
	commitments := make([]Commitment, len(c.CommitmentIndexes))
	for position, index := range c.CommitmentIndexes {
		if err := commitments[position].decodeCompressed(g.Commitments[index]); err != nil {
			return Commitment{}, err
		}
	}
	return AggregateCommitments(commitments), nil
}

func (g *vectorGroup) buildSession(c *vectorCase) (Session, error) {
	signers, err := g.convertSigners(c)
	if err != nil {
		return Session{}, err
	}
	key, err := NewKey(secp, g.PublicKey)
	for position := 0; err == nil && position < len(c.TweakIndexes); position++ {
		err = key.addTweak(g.Tweaks[c.TweakIndexes[position]], c.IsXOnly[position])
	}
	if err != nil {
		return Session{}, err
	}
	var aggregate Commitment
	if c.Aggregate == nil {
		aggregate, err = g.aggregateCommitments(c)
	} else {
		// Unlike Decode, the vectors admit the identity in an aggregate.
		aggregate, err = decompressCommitment(c.Aggregate)
	}
	if err != nil {
		return Session{}, err
	}
	return NewSession(&key, signers, &aggregate, c.Message)
}

func (g *vectorGroup) signCase(c *vectorCase) ([]byte, error) {
	session, err := g.buildSession(c)
	if err != nil {
		return nil, err
	}
	var nonce SecretNonce
	encoded := g.Nonces[c.NonceIndex]
	if err := errors.Join(nonce.scalars[0].Decode(secp, encoded[:32]), nonce.scalars[1].Decode(secp, encoded[32:])); err != nil {
		return nil, err
	}
	partial, err := session.Sign(c.Signer, (*[32]byte)(g.Shares[c.ShareIndex]), &nonce)
	if err == nil && c.PublicShareIndexes != nil && c.PublicShareIndexes[slices.Index(c.Signers, int(c.Signer))] != c.ShareIndex {
		err = errArguments
	}
	return partial[:], err
}

func (g *vectorGroup) verifyPartial(c *vectorCase, position int, partial []byte) (bool, error) {
	session, err := g.buildSession(c)
	if err != nil {
		return false, err
	}
	var commitment Commitment
	if err := commitment.decodeCompressed(g.Commitments[c.CommitmentIndexes[position]]); err != nil {
		return false, err
	}
	share, err := session.RecoverPublicShare(seat.Index(c.Signers[position]), &commitment, (*Partial)(partial))
	return err == nil && bytes.Equal(share.Encode(), g.PublicShares[c.PublicShareIndexes[position]]), nil
}

func TestBIP445NonceGeneration(t *testing.T) {
	var file struct {
		Cases []struct {
			Random      hexBytes   `json:"rand"`
			Signer      *uint32    `json:"signer_id"`
			Share       hexBytes   `json:"secshare"`
			PublicShare hexBytes   `json:"pubshare"`
			PublicKey   hexBytes   `json:"thresh_pk_xonly"`
			Message     hexBytes   `json:"msg"`
			Extra       hexBytes   `json:"extra_in"`
			Expected    []hexBytes `json:"expected"`
		} `json:"valid_tests"`
	}
	require.NoError(t, json.Unmarshal(testenv.ReadVectors(t, "bip445-0.14.1/nonce_gen.json"), &file))
	require.NotEmpty(t, file.Cases)
	for _, c := range file.Cases {
		var signer, inputs []byte
		if c.Signer != nil {
			signer = binary.BigEndian.AppendUint32(nil, *c.Signer)
		}
		for _, input := range [][]byte{signer, c.PublicShare, c.PublicKey} {
			inputs = append(append(inputs, byte(len(input))), input...)
		}
		if c.Message == nil {
			inputs = append(inputs, 0)
		} else {
			inputs = append(binary.BigEndian.AppendUint64(append(inputs, 1), uint64(len(c.Message))), c.Message...)
		}
		inputs = append(binary.BigEndian.AppendUint32(inputs, uint32(len(c.Extra))), c.Extra...)
		if c.Share == nil {
			require.Equal(t, absentInputs[:], inputs)
		} else {
			mask := computeTaggedHash(newHashTag("BIP0445/aux", ""), c.Random)
			subtle.XORBytes(c.Random, c.Share, mask[:])
		}
		nonce := new(SecretNonce).derive(secp, (*[32]byte)(c.Random), inputs)
		first, second := nonce.scalars[0].Encode(), nonce.scalars[1].Encode()
		var commitment Commitment
		require.NoError(t, commitment.Decode(secp, AppendCommitments(nil, nonce)))
		require.Equal(t, c.Expected, []hexBytes{append(first[:], second[:]...), commitment.appendCompressed(nil)})
	}
}

func TestBIP445NonceAggregation(t *testing.T) {
	var g vectorGroup
	require.NoError(t, json.Unmarshal(testenv.ReadVectors(t, "bip445-0.14.1/nonce_agg.json"), &g))
	require.NotEmpty(t, g.Errors)
	for _, c := range slices.Concat(g.Valid, g.Errors) {
		aggregate, err := g.aggregateCommitments(&c)
		var compressed []byte
		if err == nil {
			compressed = aggregate.appendCompressed(nil)
		}
		c.requireOutcome(t, compressed, err)
	}
}

func TestBIP445SignAndVerify(t *testing.T) {
	for _, g := range slices.Concat(readVectorGroups(t, "sign_verify.json"), readVectorGroups(t, "tweak.json")) {
		require.NotZero(t, len(g.Valid)+len(g.SignErrors))
		for _, c := range slices.Concat(g.Valid, g.Errors, g.SignErrors) {
			partial, err := g.signCase(&c)
			c.requireOutcome(t, partial, err)
		}
		for _, c := range g.Valid {
			if c.PublicShareIndexes == nil {
				continue
			}
			isValid, err := g.verifyPartial(&c, slices.Index(c.Signers, int(c.Signer)), c.Expected)
			require.NoError(t, err)
			require.True(t, isValid, "case %d", c.ID)
		}
		for _, c := range slices.Concat(g.VerifyFailures, g.VerifyErrorCases) {
			isValid, err := g.verifyPartial(&c, c.SignerPosition, c.Partial)
			c.requireOutcome(t, nil, err)
			require.False(t, isValid, "case %d", c.ID)
		}
	}
}

func TestBIP445SignatureAggregation(t *testing.T) {
	for _, g := range readVectorGroups(t, "sig_agg.json") {
		require.NotZero(t, len(g.Valid)+len(g.Errors))
		for _, c := range slices.Concat(g.Valid, g.Errors) {
			session, err := g.buildSession(&c)
			if err != nil {
				c.requireOutcome(t, nil, err)
				continue
			}
			var partials []Partial
			for _, partial := range c.Partials {
				partials = append(partials, Partial(partial))
			}
			signature, err := session.key.AggregatePartials(session.GetNoncePoint(), c.Message, partials)
			if len(partials) != session.signers.GetSize() {
				// The coordinator always passes one partial per signer. The result must not verify.
				err = ErrInvalidPartial
			}
			c.requireOutcome(t, signature, err)
			require.Equal(t, err == nil, session.key.Verify(c.Message, signature))
		}
	}
}

func TestBIP340Vectors(t *testing.T) {
	rows, err := csv.NewReader(bytes.NewReader(testenv.ReadVectors(t, "bip340.csv"))).ReadAll()
	require.NoError(t, err)
	require.Greater(t, len(rows), 1)
	for _, row := range rows[1:] {
		var fields [5]hexBytes
		for i := range fields {
			require.NoError(t, fields[i].UnmarshalText([]byte(row[1+i])))
		}
		secret, publicKey, message, signature := fields[0], fields[1], fields[3], fields[4]
		key, err := NewKey(secp, append([]byte{2}, publicKey...))
		require.NoError(t, err)
		require.Equal(t, row[6] == "TRUE", key.Verify(message, signature), "vector %s", row[0])
		// A threshold nonce cannot be derived from the secret key, so the signature differs.
		if len(secret) > 0 {
			dealt := dealSecret(t, secp, secret)
			require.Equal(t, []byte(publicKey), dealt.key.GetPublicKey())
			require.True(t, key.Verify(message, dealt.signMessage(t, 0b1010101, message)))
		}
	}
}

func TestBIP341Vectors(t *testing.T) {
	var file struct {
		ScriptPubKey []struct {
			Given        struct{ InternalPubkey hexBytes }
			Intermediary struct{ MerkleRoot, TweakedPubkey hexBytes }
		}
		KeyPathSpending []struct {
			InputSpending []struct {
				Given        struct{ InternalPrivkey, MerkleRoot hexBytes }
				Intermediary struct{ TweakedPrivkey, SigHash hexBytes }
				Expected     struct{ Witness []hexBytes }
			}
		}
	}
	require.NoError(t, json.Unmarshal(testenv.ReadVectors(t, "bip341-wallet.json"), &file))
	require.NotEmpty(t, file.ScriptPubKey)
	for _, c := range file.ScriptPubKey {
		for _, prefix := range []byte{2, 3} {
			key, err := NewKey(secp, append([]byte{prefix}, c.Given.InternalPubkey...))
			require.NoError(t, err)
			require.NoError(t, key.AddTaprootTweak(c.Intermediary.MerkleRoot))
			require.Equal(t, []byte(c.Intermediary.TweakedPubkey), key.GetPublicKey())
		}
	}
	require.NotEmpty(t, file.KeyPathSpending[0].InputSpending)
	for index, c := range file.KeyPathSpending[0].InputSpending {
		t.Run(fmt.Sprint("input ", index), func(t *testing.T) {
			dealt, outputKey := dealSecret(t, secp, c.Given.InternalPrivkey), dealSecret(t, secp, c.Intermediary.TweakedPrivkey).key
			require.NoError(t, dealt.key.AddTaprootTweak(c.Given.MerkleRoot))
			require.True(t, dealt.key.Verify(c.Intermediary.SigHash, c.Expected.Witness[0][:SignatureSize]))
			require.True(t, outputKey.Verify(c.Intermediary.SigHash, dealt.signMessage(t, 0b1111000, c.Intermediary.SigHash)))
		})
	}
}
