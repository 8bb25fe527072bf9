package release

import "errors"

// ErrUnknownFormat marks intact stored data that another release wrote. It is never treated as damage.
var ErrUnknownFormat = errors.New("run the release that wrote it")
