package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/text/transform"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// retryNoticeInterval separates the notices that an import waits.
const retryNoticeInterval = 5 * time.Second

type keyImportCommand struct {
	File string        `required:"" placeholder:"FILE|-" help:"JSON Lines with scheme, private_key and label, and optionally namespace, path, passphrase, chain_code, owner and owner_type."`
	Wait time.Duration `default:"1m" help:"Stop if no key is imported for so long. An import needs a group whose 7 members all run."`
	namespaceFlag
}

func (c *keyImportCommand) readFile(namespace string) (*importFile, error) {
	if c.File != "-" {
		return readFileWith(c.File, func(reader io.Reader) (*importFile, error) { return readImportFile(reader, namespace) })
	}
	return readUntilSignal(func() (*importFile, error) {
		return readImportFile(transform.NewReader(os.Stdin, inputfile.NewDecoder()), namespace)
	})
}

func (c *keyImportCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	if c.Wait <= 0 {
		return fmt.Errorf("--wait is %v, expected a positive duration", c.Wait)
	}
	sdk = c.selectNamespace(sdk)
	file, err := c.readFile(sdk.GetNamespace())
	if err != nil {
		return err
	}
	defer file.eraseKeys()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	bar := app.newProgressBar(len(file.imports), "importing keys")
	notices := rate.Sometimes{Interval: retryNoticeInterval}
	importedCount, refusedCount := 0, 0
	_, err = sdk.ImportKeys(ctx, file.imports, client.ImportOptions{
		StallTimeout: c.Wait,
		OnStall: func(err error) {
			notices.Do(func() { fmt.Fprintln(os.Stderr, "dilmun: retrying after", err) })
		},
		OnProgress: func(firstIndex int, results []client.ImportResult) {
			// A failure to draw the bar does not affect the keys.
			_ = bar.Clear()
			var keys []client.Key
			for i, result := range results {
				if result.Err == nil {
					keys = append(keys, *result.Key)
					if result.Key.LacksOrigin {
						fmt.Fprintf(os.Stderr, "dilmun: line %d: the key was imported earlier with depth 0, so it has the wallet's addresses, but another xpub; a new label gives the wallet's\n", file.lineNumbers[firstIndex+i])
					}
				} else {
					fmt.Fprintf(os.Stderr, "dilmun: line %d: %v\n", file.lineNumbers[firstIndex+i], result.Err)
				}
			}
			if err := app.printKeys(keys); err != nil {
				cancel(err)
			}
			importedCount, refusedCount = importedCount+len(keys), refusedCount+len(results)-len(keys)
			_ = bar.Add(len(results))
		},
	})
	_ = bar.Clear()
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	if err != nil {
		return fmt.Errorf("stopped after %d of %d keys: %w\nRepeat the command to print all keys and to import the missing ones.", importedCount, len(file.imports), err) //nolint:staticcheck // The second line is a sentence.
	}
	if refusedCount > 0 {
		return fmt.Errorf("%d of %d keys were refused, and have no line in the output; the others are imported", refusedCount, len(file.imports))
	}
	return nil
}
