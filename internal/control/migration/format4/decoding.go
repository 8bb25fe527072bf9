package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The releases of these formats ignored an unknown key, whatever its value. These types hide each key that
// auth.Request has gained since, so that a value of another type cannot make a whole stored entry malformed.

type storedEntry struct {
	Entry
	Commands []storedCommand `cbor:"3,keyasint"`
}

type storedCommand struct {
	Command
	Request *storedRequest `cbor:"3,keyasint"`
}

type storedRequest struct {
	auth.Request
	StepOptions storedStepOptions `cbor:"43,keyasint"`
	Key170      codec.RawMessage  `cbor:"170,keyasint"`
	Key240      codec.RawMessage  `cbor:"240,keyasint"`
	Key241      codec.RawMessage  `cbor:"241,keyasint"`
	Key242      codec.RawMessage  `cbor:"242,keyasint"`
	Key243      codec.RawMessage  `cbor:"243,keyasint"`
	Key280      codec.RawMessage  `cbor:"280,keyasint"`
}

type storedStepOptions struct {
	auth.StepOptions
	Key170 codec.RawMessage `cbor:"170,keyasint"`
	Key171 codec.RawMessage `cbor:"171,keyasint"`
}

func unmarshalEntry(data []byte, entry *Entry) error {
	var stored storedEntry
	if err := codec.Unmarshal(data, &stored); err != nil {
		return err
	}
	*entry = stored.Entry
	for _, command := range stored.Commands {
		if request := command.Request; request != nil {
			if request.Operation > auth.CancelDrain {
				request.Operation = 0 // These formats had no such operation.
			}
			request.Request.StepOptions, command.Command.Request = request.StepOptions.StepOptions, &request.Request
		}
		entry.Commands = append(entry.Commands, command.Command)
	}
	return nil
}
