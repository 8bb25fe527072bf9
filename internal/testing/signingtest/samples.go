package signingtest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
)

func ListSampleMessages() []wire.Message {
	request := &auth.Request{
		Operation: auth.Sign, KeyID: keyid.New(1, 2, 3, keyid.BIP340, []byte("key")), Message: make([]byte, 300),
		Taproot: true, MerkleRoot: []byte("root"), Path: []uint32{0, 1 << 30}, RequestID: "request", ExpiresAtMS: -5,
		CredentialID: "wallet", Signature: []byte("signature"), OwnerSignature: []byte("owner"),
	}
	return []wire.Message{
		{Kind: wire.KindStart, Scheme: keyid.BIP340, AttemptID: 1, Epoch: 2, Signers: 0b1111, NeedsKey: true, Demand: 300, DeadlineUS: 1 << 60, Request: request, Payload: []byte("start")},
		{Kind: wire.KindReply, Scheme: keyid.Ed25519, AttemptID: 1, Epoch: 2, Status: wire.StatusSigned, Credits: 256, TimeUS: -4, KeyRecord: []byte("key"), Payload: []byte("output"), Trailer: []byte("trailer")},
		{Kind: wire.KindRound, Scheme: keyid.ECDSA, AttemptID: 1, Origin: 6, Payload: []byte("round")},
		{Kind: wire.KindRound, Scheme: keyid.ECDSA, AttemptID: 1, Origin: wire.OriginClient, Binding: wire.SessionBinding{1}, Payload: []byte("round")},
		{Kind: wire.KindStallQuery, Scheme: keyid.ECDSA, AttemptID: 1},
		{Kind: wire.KindStallReport, Scheme: keyid.ECDSA, Payload: []byte{0xff, 2}},
		{Kind: wire.KindCancel, Scheme: keyid.ECDSA, AttemptID: 1},
		{Kind: wire.KindOfferRequest, Scheme: keyid.Ed25519, Payload: []byte{1}},
		{Kind: wire.KindOffer, Scheme: keyid.Ed25519, Payload: []byte("offer")},
		{Kind: wire.KindReport, Scheme: keyid.BIP340, Payload: wire.AppendFixed(nil, &wire.Outcomes{Signed: 1})},
		{Kind: wire.KindPairwise, Scheme: keyid.ECDSA, Payload: []byte("pairwise")},
		{Kind: wire.KindProbe},
		{Kind: wire.KindProbeReply},
	}
}

// ListInvalidPoints returns the identity, points of small order and bytes that are no point.
func ListInvalidPoints(t *testing.T, c curve.ID) [][]byte {
	offCurve := new(curve.Point).SetGenerator(c).AppendUncompressed(nil)
	offCurve[16] ^= 1
	points := [][]byte{new(curve.Point).SetIdentity(c).AppendUncompressed(nil), offCurve, bytes.Repeat([]byte{0xff}, curve.UncompressedPointSize)}
	if c == curve.Ed25519 {
		torsion := curvetest.ListTorsionPoints(t)
		for _, multiple := range []int{1, 2, 4} { // The orders are 8, 4 and 2.
			points = append(points, torsion[multiple-1].AppendUncompressed(nil))
		}
	}
	return points
}

func DeriveKey(t *testing.T, g *Group, slot int, path []uint32) []byte {
	key := g.GetKey(keyid.BIP340, slot)
	root, err := bip32.NewRoot(key.PublicKey, key.GetChainCode())
	require.NoError(t, err)
	child, _, err := root.Derive(path)
	require.NoError(t, err)
	return child.PublicKey[:]
}
