package codec

// ReadFormat returns the integer under key 1 of an authenticated map, whatever its other keys hold.
func ReadFormat(data []byte) (format int, isFound bool) {
	var versioned struct {
		Format *int `cbor:"1,keyasint"`
	}
	if UnmarshalTrusted(data, &versioned) != nil || versioned.Format == nil {
		return 0, false
	}
	return *versioned.Format, true
}
