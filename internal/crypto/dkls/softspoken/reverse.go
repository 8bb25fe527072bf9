package softspoken

import (
	"bytes"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/baseot"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

// A reverse setup has the opposite roles of its parent, and needs no curve
// operation: its base OTs are the first OTs of one extension of the parent.
// Its request is that extension's message, and its response has the extension's
// transcript hash instead of a base OT response.
//
// The parent's secrets reveal those of the reverse setup. The caller must treat
// both as created with the parent, and erase the parent when the past OTs of
// either must become unrecoverable.

// reverseOTs is the receiver's side of the base OTs of a reverse setup.
type reverseOTs struct {
	transcript [32]byte
	choices    [baseot.Count]byte
	pads       [baseot.Count]baseot.Pad
}

func (o *reverseOTs) checkResponse(response []byte) error {
	if !bytes.Equal(response, o.transcript[:]) {
		return ErrCheckFailed
	}
	return nil
}

// StartReverseSetup is StartSetup for the reverse setup of r. It consumes one extension.
func (r *Receiver) StartReverseSetup(context [32]byte) (*PendingSender, []byte, error) {
	var batch ReceiverBatch
	defer func() { batch = ReceiverBatch{} }()
	request, err := r.Extend(nil, &batch)
	if err != nil {
		return nil, nil, err
	}
	ots := &reverseOTs{transcript: batch.Transcript}
	for i := range baseot.Count {
		ots.choices[i] = batch.GetChoices(i/blocks.LaneCount) >> (i % blocks.LaneCount) & 1
		ots.pads[i] = batch.deriveBasePad(&context, i, ots.choices[i])
	}
	return &PendingSender{context: context, request: request, baseSize: len(ots.transcript), reverse: ots}, request, nil
}

// AcceptReverseSetup is AcceptSetup for the request of StartReverseSetup. An error erases s.
func (s *Sender) AcceptReverseSetup(context [32]byte, request []byte) (*Receiver, []byte, error) {
	var batch SenderBatch
	defer func() { batch = SenderBatch{} }()
	if err := s.Extend(request, &batch); err != nil {
		return nil, nil, err
	}
	pads := new([baseot.Count][2]baseot.Pad)
	for choice := range byte(2) {
		for i := range pads {
			pads[i][choice] = batch.deriveBasePad(&context, i, choice)
		}
		for index := range baseot.Count / blocks.LaneCount {
			blocks.Xor(batch.GetRows(index), batch.GetRows(index), &batch.Delta)
		}
	}
	r, response := buildTrees(context, pads, request, bytes.Clone(batch.Transcript[:]))
	return r, response, nil
}

// deriveBasePad hashes the row that has the index.
func (b *batch) deriveBasePad(context *[32]byte, index int, choice byte) baseot.Pad {
	row := blocks.GetBlock(b.columns[0][:], index)
	return oracle.Hash("reverse-ot/pad", context[:], b.Transcript[:], []byte{byte(index), choice}, row[:])
}
