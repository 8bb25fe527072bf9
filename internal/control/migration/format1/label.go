package format1

import "github.com/dilmun-keyvault/dilmun/internal/model/auth"

// IDKey describes the key that the request ID of a labelled creation names.
type IDKey struct {
	// IsIndependent says that it got that ID before log format 4. HasTweak is false before format 3.
	IsIndependent, HasTweak bool
	// IsOfOtherCreation says that it has other parameters or another label than the request.
	IsOfOtherCreation bool
}

// IsUnrelatedID reports whether name is the request ID of request, whose label got a key of its own on purpose. Before
// format 4, it did if the request ID had a key with another scheme or label, and in format 2 with another owner or count.
func IsUnrelatedID(request, name *auth.Request, describeKey func() IDKey) bool {
	if !request.StepOptions.HasLegacyLabel || name.Label == request.Label {
		return false
	}
	// Format 2 recorded no request ID beside a label, so the ID takes the key of its first label at any later time.
	key := describeKey()
	return (key.IsIndependent || !key.HasTweak) && key.IsOfOtherCreation
}
