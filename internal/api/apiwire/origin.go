package apiwire

import (
	"encoding/binary"
	"math"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// EncodeOrigin returns nil for the origin of a master key.
func EncodeOrigin(origin bip32.Origin) *dilmunv1.WalletOrigin {
	if origin == (bip32.Origin{}) {
		return nil
	}
	return &dilmunv1.WalletOrigin{Depth: uint32(origin.Depth), ParentFingerprint: binary.BigEndian.Uint32(origin.ParentFingerprint[:]), ChildIndex: origin.ChildIndex}
}

// DecodeOrigin converts an untrusted message, which may be nil.
func DecodeOrigin(message *dilmunv1.WalletOrigin) (bip32.Origin, error) {
	if message.GetDepth() > math.MaxUint8 {
		return bip32.Origin{}, apierror.New(apierror.InvalidArgument, "origin has depth %d, expected at most %d", message.GetDepth(), math.MaxUint8)
	}
	return bip32.NewOrigin(uint8(message.GetDepth()), message.GetParentFingerprint(), message.GetChildIndex()), nil
}
