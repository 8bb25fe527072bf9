package simulator

import (
	"context"
	"log/slog"
)

// markHandler counts a node's log messages in Group.Marks, and prints them on request.
type markHandler struct{ node *Node }

func (h markHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h markHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h markHandler) WithGroup(string) slog.Handler            { return h }

func (h markHandler) Handle(_ context.Context, record slog.Record) error {
	g := h.node.group
	g.CountMark("log: " + record.Message)
	if g.logOutput == nil {
		return nil
	}
	line := record.Message
	for attribute := range record.Attrs {
		line += " " + attribute.String()
	}
	g.Logf("seat %d: %s", h.node.Seat, line)
	return nil
}
