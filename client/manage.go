package client

import (
	"cmp"
	"context"
	"crypto"
	"strconv"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// GetKey returns the record on which 4 members agree, which includes every
// acknowledged change. If the group has no quorum, it returns one member's
// record after the timeout, with IsConfirmed false.
func (c *Client) GetKey(ctx context.Context, keyID string) (*Key, error) {
	request, start := &auth.Request{Operation: auth.GetKey}, time.Now()
	if err := c.authorizeForKey(ctx, keyID, request, nil); err != nil {
		return nil, err
	}
	return c.deductTime(start).readKey(ctx, request)
}

// readKey is fetchKey, with the unconfirmed record in place of NoQuorum.
func (c *Client) readKey(ctx context.Context, request *auth.Request) (*Key, error) {
	key, err := c.fetchKey(ctx, request)
	if err != nil && (key == nil || apierror.GetCode(err) != apierror.NoQuorum) {
		return nil, err
	}
	return key, nil
}

// fetchKey sends an authorized read or change of one key. Only a read has a result with its error: that of fetchConfirmedKeys.
func (c *Client) fetchKey(ctx context.Context, request *auth.Request) (*Key, error) {
	return runInTurn(ctx, c, request, func(ctx context.Context, timed *Client) (*Key, error) { return timed.sendKeyRequest(ctx, request) })
}

func (c *Client) sendKeyRequest(ctx context.Context, request *auth.Request) (*Key, error) {
	c.coverOwnerSignatures(request)
	keys, err := c.fetchConfirmedKeys(ctx, request, func(ctx context.Context, node *routing.Node) ([]*dilmunv1.Key, *dilmunv1.Attestation, error) {
		if request.Operation == auth.GetKey {
			response, err := apiwire.SendGetKey(ctx, node.Keys, request)
			return []*dilmunv1.Key{response.GetKey()}, response.GetAttestation(), err
		}
		response, err := apiwire.SendUpdateKey(ctx, node.Keys, request)
		return []*dilmunv1.Key{response.GetKey()}, response.GetAttestation(), err
	})
	if len(keys) == 0 || err != nil && request.Operation.IsChange() {
		return nil, err
	}
	return &keys[0], err
}

func (c *Client) authorizeForKey(ctx context.Context, keyID string, request *auth.Request, owner crypto.Signer) (err error) {
	if request.KeyID, err = c.parseKeyID(ctx, keyID); err != nil {
		return err
	}
	return c.authorizeRequest(request, owner)
}

// updateKey returns once 4 members attest the changed record.
func (c *Client) updateKey(ctx context.Context, keyID string, request *auth.Request, owner crypto.Signer) (*Key, error) {
	if err := c.authorizeForKey(ctx, keyID, request, owner); err != nil {
		// Nothing has been sent.
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	return c.fetchKey(ctx, request)
}

// RefreshKey refreshes the shard of a key now, with new keys of every live member, so
// that earlier copies of them are useless for it. It returns when 4 members have
// stored the new epoch. Key.UnhealedNodes lists the other members.
func (c *Client) RefreshKey(ctx context.Context, keyID string) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.RefreshKey}, nil)
}

// DisableKey stops a key from signing.
func (c *Client) DisableKey(ctx context.Context, keyID string) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.DisableKey}, nil)
}

// EnableKey lets a disabled key sign again.
func (c *Client) EnableKey(ctx context.Context, keyID string) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.EnableKey}, nil)
}

// ScheduleDeletion disables a key now and deletes it after delay, which is
// between 5 minutes and 365 days. owner is nil for a key without an owner.
func (c *Client) ScheduleDeletion(ctx context.Context, keyID string, delay time.Duration, owner crypto.Signer) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.ScheduleDeletion, DeletionDelayMS: delay.Milliseconds()}, owner)
}

// CancelDeletion cancels a pending deletion. The key stays disabled.
func (c *Client) CancelDeletion(ctx context.Context, keyID string) (*Key, error) {
	return c.updateKey(ctx, keyID, &auth.Request{Operation: auth.CancelDeletion}, nil)
}

// ListOptions select a page of keys.
type ListOptions struct {
	// PageToken is empty for the first page, and else the previous NextPageToken.
	PageToken string
	// PageSize is at most 1,024, which is also the default.
	PageSize int
	// Group, unless it is nil, limits the list to one group, so that it needs no other.
	Group *int
}

// KeyPage is one page of keys, in order of group, shard and slot.
type KeyPage struct {
	Keys []Key
	// NextPageToken is empty after the last page.
	NextPageToken string
}

// ListKeys returns one page of the cluster's keys. One member per group
// supplies them, so they are not confirmed. It first catches up with 3 peers, so a page needs a quorum.
// The list ends only if 4 members of the root confirm that no further group exists.
func (c *Client) ListKeys(ctx context.Context, options ListOptions) (*KeyPage, error) {
	pageSize := cmp.Or(options.PageSize, auth.MaxPageSize)
	if pageSize < 1 || pageSize > auth.MaxPageSize {
		return nil, apierror.New(apierror.InvalidArgument, "the page size is %d, expected 1 to %d", pageSize, auth.MaxPageSize)
	}
	start := time.Now()
	group, after, err := parsePageToken(options.PageToken)
	if err == nil && options.Group != nil {
		if options.PageToken != "" && group != *options.Group {
			return nil, apierror.New(apierror.InvalidArgument, "the page token is of group %d, expected group %d", group, *options.Group)
		}
		group = *options.Group
	}
	if err == nil {
		err = c.checkGroup(ctx, group)
	}
	if err != nil {
		return nil, err
	}
	buildRequest := func(count int) *auth.Request {
		return &auth.Request{Operation: auth.ListKeys, Group: uint16(group), KeyID: after, Count: uint32(count), Namespace: c.getSelectedNamespace()}
	}
	if options.Group != nil {
		return c.deductTime(start).fetchPage(ctx, buildRequest(pageSize))
	}
	// Each further group has a whole timeout, because a page may span any number of them.
	page, groupClient := &KeyPage{}, c.deductTime(start)
	for ; group < c.GetGroupCount(); group, after, groupClient = group+1, (keyid.ID{}), c {
		if len(page.Keys) == pageSize {
			page.NextPageToken = strconv.Itoa(group)
			break
		}
		groupPage, err := groupClient.listGroupKeys(ctx, buildRequest(pageSize-len(page.Keys)))
		if err != nil {
			return nil, err
		}
		page.Keys = append(page.Keys, groupPage.Keys...)
		if page.NextPageToken = groupPage.NextPageToken; page.NextPageToken != "" {
			break
		}
	}
	return page, nil
}

// parsePageToken decodes a token, which is the number of the group at which
// the page starts, or the ID of the key after which it starts.
func parsePageToken(token string) (group int, after keyid.ID, err error) {
	if group, err = strconv.Atoi(cmp.Or(token, "0")); err == nil {
		return group, after, nil
	}
	if after, err = keyid.Parse(token); err != nil {
		return 0, after, apierror.New(apierror.InvalidArgument, "page token %.64q is not the token of a previous page", token)
	}
	return int(after.Group), after, nil
}

// listGroupKeys ends the list of the last known group only once the client knows whether another group follows.
func (c *Client) listGroupKeys(ctx context.Context, request *auth.Request) (*KeyPage, error) {
	deadline := time.Now().Add(c.getTimeout())
	page, err := c.fetchPage(ctx, request)
	if err != nil || page.NextPageToken != "" || c.onlyNode != nil {
		return page, err
	}
	if _, err := c.findGroup(ctx, int(request.Group)+1, time.Until(deadline)); err != nil {
		if len(page.Keys) == 0 || apierror.GetCode(err) != apierror.NoQuorum {
			return nil, err
		}
		page.NextPageToken = page.Keys[len(page.Keys)-1].ID
	}
	return page, nil
}

func (c *Client) fetchPage(ctx context.Context, request *auth.Request) (*KeyPage, error) {
	return runInTurn(ctx, c, request, func(ctx context.Context, timed *Client) (*KeyPage, error) { return timed.sendPageRequest(ctx, request) })
}

func (c *Client) sendPageRequest(ctx context.Context, request *auth.Request) (*KeyPage, error) {
	if err := c.authorizeRequest(request, nil); err != nil {
		return nil, err
	}
	return runCall(ctx, c, request, routing.Call[*KeyPage]{
		Send: func(ctx context.Context, node *routing.Node) (*KeyPage, error) {
			response, err := apiwire.SendListKeys(ctx, node.Keys, request)
			if err != nil {
				return nil, err
			}
			keys, err := decodeKeys(request.Group, response.GetKeys())
			if err != nil {
				return nil, err
			}
			if len(keys) > int(request.Count) || response.GetHasMore() && len(keys) == 0 {
				return nil, apierror.New(apierror.Unavailable, "the page has %d keys, expected 1 to %d", len(keys), request.Count)
			}
			page := &KeyPage{Keys: keys}
			if response.GetHasMore() {
				page.NextPageToken = keys[len(keys)-1].ID
			}
			return page, nil
		},
	})
}
