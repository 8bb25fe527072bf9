package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

type auditCommand struct {
	Query auditQueryCommand `cmd:"" help:"Merge the audit logs of nodes into one JSON line per signature or change, and report gaps."`
}

type auditQueryCommand struct {
	Directories []string  `arg:"" name:"dir" help:"Directories that contain audit logs at any depth."`
	Key         string    `placeholder:"KEY_ID" help:"Only this key."`
	From        queryTime `placeholder:"TIME" help:"Only from this time on: RFC 3339, or a date in UTC."`
	To          queryTime `placeholder:"TIME" help:"Only before this time."`
}

type queryTime struct{ value time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *queryTime) UnmarshalText(text []byte) (err error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t.value, err = time.Parse(layout, string(text)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the time is %q, expected a form such as 2027-03-01 or 2027-03-01T09:30:00+01:00", text)
}

func (c *auditQueryCommand) Run(ctx context.Context) error {
	options := auditquery.Options{From: c.From.value, To: c.To.value, OnGap: func(text string) { fmt.Fprintln(os.Stderr, "dilmun: gap:", text) }}
	if !options.To.IsZero() && !options.From.Before(options.To) {
		return fmt.Errorf("--from is %s, expected a time before --to", options.From.Format(time.RFC3339))
	}
	if c.Key != "" {
		id, err := keyid.Parse(c.Key)
		if err != nil {
			return fmt.Errorf("--key: %w", err)
		}
		options.KeyID = id.String()
	}
	return auditquery.Run(ctx, c.Directories, options, os.Stdout)
}
