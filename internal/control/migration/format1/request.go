// Package format1 has the rules that keep the names of log format 1 (release 51e2c67) resolving after the conversion, and one for the labels of formats 2 and 3.
//
// A client of that format chose the group, and sent the batches of a creation as creations with the request IDs "ID", "ID#1"
// and so on. The state has only hashes of those IDs and of the requests, so no conversion can relate the batches or find their
// parameters. Creation does that for a request. Group tells each home which other group has the keys of its names.
package format1

import (
	"fmt"
	"regexp"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// minBatchSize is the least size of a batch that has a successor, unless shards were smaller.
const minBatchSize = 16

var batchIDPattern = regexp.MustCompile(`^(.+)#[1-9][0-9]*$`)

// BuildBatch returns the body with which a client asked a group for a batch of request.
func BuildBatch(request *auth.Request, batchIndex uint32, group uint16, count int) *auth.Request {
	batch := &auth.Request{
		Operation: auth.CreateKey, Group: group, Scheme: request.Scheme, Count: uint32(count), Owner: request.Owner,
		CredentialID: request.CredentialID, RequestID: request.RequestID,
		// That format had only the default namespace, so no other matches.
		Namespace: request.GetNamespace(),
	}
	if batchIndex > 0 {
		batch.RequestID = fmt.Sprintf("%s#%d", request.RequestID, batchIndex)
	}
	return batch
}

// MatchesBatch reports whether a client has asked group for keyCount keys with the request ID, scheme and owner of name, in a request with bodyDigest.
func MatchesBatch(name *auth.Request, group uint16, keyCount uint32, bodyDigest [16]byte) bool {
	if name.Label != "" {
		return false
	}
	digest := BuildBatch(name, 0, group, int(keyCount)).GetBodyDigest()
	return bodyDigest == [16]byte(digest[:])
}

// BuildQuery returns an unsigned query for the request ID under which a client sent a batch
// of request. For batch 0 it removes the suffix of a later batch, if the request ID has one.
func BuildQuery(request *auth.Request, batchIndex uint32) *auth.Request {
	query := BuildBatch(request, batchIndex, request.Group, 1)
	query.HasGroup, query.ExpiresAtMS, query.StepOptions.IsQuery = request.HasGroup, request.ExpiresAtMS, true
	if match := batchIDPattern.FindStringSubmatch(request.RequestID); batchIndex == 0 && match != nil {
		query.RequestID = match[1]
	}
	return query
}

// Creation compares a request with the batches that exist under its request ID.
type Creation struct {
	Request   *auth.Request
	ShardSize int
	// CountKeys follows the route of BuildQuery(Request, batchIndex). It returns the number of keys that MatchesBatch accepts there, or 0.
	CountKeys func(batchIndex uint32) (uint32, error)
}

func (c Creation) mayHaveSuccessor(keyCount uint32) bool {
	return keyCount > 0 && int(keyCount) >= min(minBatchSize, c.ShardSize)
}

func (c Creation) newRejection(format string, args ...any) error {
	return apierror.New(apierror.Conflict, format, args...).WithOutcome(apierror.OutcomeRejected)
}

// CheckRepetition returns a conflict unless the request repeats the whole creation whose first batch has batchSize keys.
func (c Creation) CheckRepetition(batchSize uint32) error {
	request, hasBatches := c.Request, c.mayHaveSuccessor(batchSize)
	if request.Count < batchSize || request.Count > batchSize && !hasBatches || request.BatchIndex > 0 && request.BatchSize != batchSize {
		return c.newRejection("request ID %q was used with another scheme, count or owner", request.RequestID)
	}
	if request.Count > batchSize {
		lastIndex := (request.Count - 1) / batchSize
		if keyCount, err := c.CountKeys(lastIndex); err != nil {
			return err
		} else if err := c.CheckBatch(lastIndex, batchSize, keyCount); err != nil {
			return err
		}
	}
	if hasBatches && request.Count%batchSize == 0 && !request.HasGroup {
		if keyCount, err := c.CountKeys(request.Count / batchSize); err != nil {
			return err
		} else if keyCount > 0 {
			return apierror.New(apierror.Conflict,
				"before the upgrade, request ID %q had more than %d keys; repeat its count, or name the group to get one batch", request.RequestID, request.Count)
		}
	}
	return c.CheckSuffix()
}

// CheckBatch returns a conflict unless the request expects keyCount keys in a batch.
func (c Creation) CheckBatch(batchIndex, batchSize, keyCount uint32) error {
	if keyCount == 0 || int(keyCount) != c.Request.CountBatchKeys(batchIndex, batchSize) {
		return c.newRejection("request ID %q was used before the upgrade, with another count or without completing batch %d", c.Request.RequestID, batchIndex)
	}
	return nil
}

// CheckSuffix refuses a request ID that may be a batch of another creation, unless the request names the group.
func (c Creation) CheckSuffix() error {
	wholeID := BuildQuery(c.Request, 0).RequestID
	if c.Request.HasGroup || wholeID == c.Request.RequestID {
		return nil
	}
	keyCount, err := c.CountKeys(0)
	if err == nil && c.mayHaveSuccessor(keyCount) {
		return apierror.New(apierror.Conflict, "before the upgrade, request ID %q may have been a batch of request ID %q; name its group to get its keys", c.Request.RequestID, wholeID)
	}
	return err
}
