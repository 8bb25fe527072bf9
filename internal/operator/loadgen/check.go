package loadgen

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// Directory is the part of client.Client that CheckKeys uses.
type Directory interface {
	ListKeys(ctx context.Context, options client.ListOptions) (*client.KeyPage, error)
	FindKey(ctx context.Context, scheme keyid.Scheme, label string) (*client.Key, error)
}

// KeyCheck counts what CheckKeys has compared.
type KeyCheck struct {
	// ListedCount counts the acknowledged keys, and OtherCount the listed keys of other runs or of failed requests.
	ListedCount int     `json:"listed_count"`
	OtherCount  int     `json:"other_count"`
	ListingS    float64 `json:"listing_s"`
	LabelCount  int     `json:"label_count"`
	LookupS     float64 `json:"lookup_s"`
}

// CheckKeys returns an error unless a full listing has each of keys once, and each label finds
// its key. Both must show the public key and the owner of the creation. concurrency bounds the requests in flight.
func CheckKeys(ctx context.Context, directory Directory, keys KeySet, concurrency int) (check KeyCheck, err error) {
	startTime := time.Now()
	if err := check.checkListing(ctx, directory, keys, concurrency); err != nil {
		return check, fmt.Errorf("check the list of keys: %w", err)
	}
	check.ListingS, startTime = time.Since(startTime).Seconds(), time.Now()
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for key := range keys.listKeys {
		if taskCtx.Err() != nil {
			break
		}
		if key.wallet.HasLabel {
			check.LabelCount++
			tasks.Go(func() error { return checkLabel(taskCtx, directory, key) })
		}
	}
	if err := tasks.Wait(); err != nil {
		return check, err
	}
	check.LookupS = time.Since(startTime).Seconds()
	return check, context.Cause(ctx)
}

func checkLabel(ctx context.Context, directory Directory, key *Key) error {
	label := key.wallet.getName()
	record, err := callWithRetries(ctx, func() (*client.Key, error) { return directory.FindKey(ctx, key.ID.Scheme, label) })
	if err == nil {
		err = key.checkRecord(record)
	}
	if err != nil {
		return fmt.Errorf("check the label %s of key %s: %w", label, key.ID, err)
	}
	return nil
}

func (c *KeyCheck) checkListing(ctx context.Context, directory Directory, keys KeySet, concurrency int) error {
	// A listed key keeps its entry, with the value nil.
	unlisted := map[keyid.ID]*Key{}
	for key := range keys.listKeys {
		if unlisted[key.ID] != nil {
			return fmt.Errorf("key %s was acknowledged for two requests", key.ID)
		}
		unlisted[key.ID] = key
	}
	// Deriving an owner takes longer than listing its key.
	var comparisons errgroup.Group
	comparisons.SetLimit(concurrency)
	for page, isFirst := new(client.KeyPage), true; isFirst || page.NextPageToken != ""; isFirst = false {
		options := client.ListOptions{PageToken: page.NextPageToken}
		var err error
		if page, err = callWithRetries(ctx, func() (*client.KeyPage, error) { return directory.ListKeys(ctx, options) }); err != nil {
			return err
		}
		for _, record := range page.Keys {
			id, err := keyid.Parse(record.ID)
			switch key, isAcknowledged := unlisted[id]; {
			case err != nil:
				return err
			case !isAcknowledged:
				c.OtherCount++
			case key == nil:
				return fmt.Errorf("key %s is listed twice", id)
			default:
				unlisted[id] = nil
				c.ListedCount++
				comparisons.Go(func() error { return key.checkRecord(&record) })
			}
		}
	}
	for id, key := range unlisted {
		if key != nil {
			return fmt.Errorf("%d acknowledged keys are missing, such as %s", len(unlisted)-c.ListedCount, id)
		}
	}
	return comparisons.Wait()
}
