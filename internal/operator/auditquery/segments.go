package auditquery

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"time"
)

const (
	// maxBackwardStep is the largest decrease of the time within a segment. It is well within joinWindow.
	maxBackwardStep = joinWindow / 4
	// maxSegmentCount bounds the open files of a series. The last segment has all further lines.
	maxSegmentCount = 32
)

// segmentCounter divides a series wherever the node's clock was set back. The merge needs
// ascending times: a line with a future time would delay all later lines of its series.
type segmentCounter struct {
	index      int
	latestTime time.Time
}

// addLine returns the index of the segment of the next line. It decodes only the time.
func (c *segmentCounter) addLine(text []byte) int {
	_, text, _ = bytes.Cut(text, []byte(`"time":"`))
	text, _, _ = bytes.Cut(text, []byte(`"`))
	var lineTime time.Time
	switch {
	case lineTime.UnmarshalText(text) != nil:
	case c.latestTime.Sub(lineTime) > maxBackwardStep:
		c.index, c.latestTime = c.index+1, lineTime
	case lineTime.After(c.latestTime):
		c.latestTime = lineTime
	}
	return c.index
}

// splitSegments returns one series per segment, of which s is the first. It also passes each line to visit.
func (s *series) splitSegments(ctx context.Context, visit func(text []byte)) ([]*series, error) {
	var counter segmentCounter
	err := s.visitFiles(func(_ string, scanner *bufio.Scanner) error {
		for ctx.Err() == nil && scanner.Scan() {
			counter.addLine(scanner.Bytes())
			visit(scanner.Bytes())
		}
		return cmp.Or(scanner.Err(), ctx.Err())
	})
	s.segmentCount, s.batches = min(counter.index+1, maxSegmentCount), make(chan []line, 1)
	segments := []*series{s}
	for index := 1; index < s.segmentCount; index++ {
		segments = append(segments, &series{paths: s.paths, segmentIndex: index, segmentCount: s.segmentCount, batches: make(chan []line, 1)})
	}
	return segments, err
}
