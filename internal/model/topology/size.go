package topology

import (
	"fmt"
	"slices"
)

// The limits of a document in bytes. Each leaves room for what must succeed once the previous one is reached.
const (
	// MaxSize bounds a version that adds a credential or a group, with its certificate. Up to log format 5 it bounds every document.
	MaxSize = 3 << 20
	// maxVersionSize bounds every other version, such as a revocation or a new address.
	maxVersionSize = MaxSize + 256<<10
	// MaxDocumentSize bounds a version with the orders and the single operators' revocations since, and fits a log entry.
	MaxDocumentSize = maxVersionSize + 512<<10

	// certificateSize is what AddCertificate adds to a document.
	certificateSize = len(`,"certificate":[{},{},{}]`) + 4*len(`,{"public_share":"","signature":""}`) + 4*(64+88)
)

// CheckSize returns an error if document has more than maxSize bytes.
func CheckSize(document []byte, maxSize int) error {
	if len(document) > maxSize {
		return fmt.Errorf("the topology has %d bytes, expected at most %d", len(document), maxSize)
	}
	return nil
}

// CheckVersionSize returns an error if s, the successor of parent, would leave too little room for later orders.
func (s *Signed) CheckVersionSize(parent *Signed) error {
	size, maxSize := len(s.Document), maxVersionSize
	if s.CheckCertificate() != nil {
		size += certificateSize
	}
	if len(s.Groups) > len(parent.Groups) || slices.ContainsFunc(s.Credentials, func(c Credential) bool { return c.AddedVersion > parent.ApprovedID.Version }) {
		maxSize = MaxSize
	}
	if size > maxSize {
		return fmt.Errorf("topology version %d would have %d bytes, expected at most %d; revoke the credentials that are not in use", s.Version, size, maxSize)
	}
	return nil
}

// CountValues returns about the number of values that decoding an untrusted document takes: its separators outside strings.
// A valid document has fewer than one per 3 bytes.
func CountValues(document []byte) (count int) {
	for position, isInString := 0, false; position < len(document); position++ {
		switch character := document[position]; {
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			position++
		case !isInString && (character == ',' || character == '{'):
			count++
		}
	}
	return count
}
