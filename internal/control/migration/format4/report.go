package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// longReport is Report without its methods.
type longReport Report

// shortReport is the encoding of a Report without a flag, and the only one before format 4.
type shortReport struct {
	_                       struct{} `cbor:",toarray"`
	Seat                    seat.Index
	TickIndex, SettledIndex uint64
	ClockMS                 int64
	Signature               []byte
	HasMissingShards        bool   `cbor:"-"`
	SuspectsFork            bool   `cbor:"-"`
	SharedIndex             uint64 `cbor:"-"`
}

func (r *Report) hasFlag() bool { return r.HasMissingShards || r.SuspectsFork }

// MarshalCBOR implements cbor.Marshaler.
func (r *Report) MarshalCBOR() ([]byte, error) {
	if r.hasFlag() {
		return codec.Marshal((*longReport)(r)), nil
	}
	return codec.Marshal((*shortReport)(r)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Report) UnmarshalCBOR(data []byte) error {
	if codec.Unmarshal(data, (*longReport)(r)) == nil && r.hasFlag() {
		return nil
	}
	*r = Report{}
	return codec.Unmarshal(data, (*shortReport)(r))
}
