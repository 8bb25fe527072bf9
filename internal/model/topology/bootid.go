package topology

import (
	"fmt"
	"strconv"
)

// BootID identifies one start of a node. Its text is 16 hexadecimal digits.
type BootID uint64

const bootIDLength = 16

func (id BootID) String() string { return fmt.Sprintf("%0*x", bootIDLength, uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id BootID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *BootID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != bootIDLength {
		return fmt.Errorf("the boot ID is %q, expected %d hexadecimal digits", text, bootIDLength)
	}
	*id = BootID(value)
	return nil
}
