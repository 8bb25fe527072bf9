package auditquery

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	maxFormatVersion = 2
	// batchSize lines travel together from a series' goroutine to the merge.
	batchSize = 128
	// maxLineSize exceeds a line with the old and new value of any topology.
	maxLineSize = 8 << 20
)

// fileNamePattern matches the name of a series, and then a time of earlier releases, a number, or nothing for the current file.
var fileNamePattern = regexp.MustCompile(`^(audit|changes|orders)(?:-(\d{4}-.*)|-(\d+))?\.jsonl$`)

// renamedFilePattern also matches the files that another program has rotated or compressed.
var renamedFilePattern = regexp.MustCompile(`^(audit|changes|orders).*\.jsonl`)

// line has the fields that the query reads, or that differ between the nodes' lines of one event.
type line struct {
	Version int       `json:"v"`
	Time    time.Time `json:"time"`
	Event   string    `json:"event"`
	// Node and Sequence are 0 in version 1.
	Node        int    `json:"node"`
	Sequence    uint64 `json:"sequence"`
	KeyID       string `json:"key_id"`
	LogIndex    uint64 `json:"log_index"`
	RequestID   string `json:"request_id"`
	Epoch       uint64 `json:"epoch"`
	Coordinator int    `json:"coordinator"`
	// GroupCount is 0 in a sign line, and in one of an earlier release.
	GroupCount uint16 `json:"group_count"`
	// Fields has all others.
	Fields jsontext.Value `json:",embed"`
}

// series is the files of one name in one directory, oldest first.
type series struct {
	directory string
	// hasSignLines is true for the audit files.
	hasSignLines bool
	paths        []string
	// The series sends only the lines of one segment. That with segmentIndex 0 checks all lines for gaps.
	segmentIndex, segmentCount int
	batches                    chan []line
	// lines is the rest of the batch that the merge has received.
	lines []line

	// The series' goroutine owns these until it has closed batches.
	lastSign line
	// firstTime is that of the first line, and lastUnnumberedTime that of the last line without a sequence.
	firstTime, lastUnnumberedTime time.Time
	segments                      segmentCounter
	changeRuns                    []sequenceRun
	nodes                         map[int]bool
	// groupCount is the highest that a line before Options.To has.
	groupCount uint16
}

// walkFiles visits the files below directory, also through symbolic links. It skips the directories in visited, which ends a cycle.
func (q *query) walkFiles(directory string, visited map[string]bool, visit func(path string)) error {
	target, err := filepath.EvalSymlinks(directory)
	if err == nil {
		target, err = filepath.Abs(target)
	}
	if err != nil || visited[target] {
		return err
	}
	visited[target] = true
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path, isDirectory := filepath.Join(directory, entry.Name()), entry.IsDir()
		if entry.Type() == fs.ModeSymlink {
			info, err := os.Stat(path)
			if err != nil {
				q.reportGap(time.Time{}, time.Time{}, "the symbolic link %s is not read: %v", path, errors.Unwrap(err))
				continue
			}
			isDirectory = info.IsDir()
		}
		if !isDirectory {
			visit(path)
		} else if err := q.walkFiles(path, visited, visit); err != nil {
			return err
		}
	}
	return err
}

// findSeries searches each root at any depth, and reports the audit logs that it cannot read.
func (q *query) findSeries(roots []string) (all []*series, err error) {
	byName := map[string]*series{}
	for _, root := range roots {
		hasFile := false
		err := q.walkFiles(root, map[string]bool{}, func(path string) {
			parts := fileNamePattern.FindStringSubmatch(filepath.Base(path))
			if parts == nil {
				if renamedFilePattern.MatchString(filepath.Base(path)) {
					q.reportGap(time.Time{}, time.Time{}, "%s is not read; decompress it, and restore the name that the node gave it", path)
				}
				return
			}
			name := filepath.Join(filepath.Dir(path), parts[1])
			if byName[name] == nil {
				byName[name] = &series{directory: filepath.Dir(path), hasSignLines: filepath.Base(name) == "audit", nodes: map[int]bool{}}
				all = append(all, byName[name])
			}
			byName[name].paths, hasFile = append(byName[name].paths, path), true
		})
		if err != nil {
			return nil, err
		} else if !hasFile {
			return nil, fmt.Errorf("%s has no audit.jsonl, changes.jsonl or orders.jsonl, and no rotated file of these, at any depth", root)
		}
	}
	for _, s := range all {
		slices.SortFunc(s.paths, func(a, b string) int { return cmp.Compare(buildSortKey(a), buildSortKey(b)) })
		s.paths = slices.Compact(s.paths)
	}
	return all, nil
}

func buildSortKey(path string) string {
	switch parts := fileNamePattern.FindStringSubmatch(filepath.Base(path)); {
	case parts[2] != "":
		return "0" + parts[2]
	case parts[3] != "":
		return fmt.Sprintf("1%20s", parts[3])
	}
	return "2"
}

// readFiles sends the lines that concern q, reports the gaps among sign lines, and closes batches.
func (s *series) readFiles(ctx context.Context, q *query) error {
	defer close(s.batches)
	return s.visitFiles(func(path string, scanner *bufio.Scanner) error { return s.readLines(ctx, q, path, scanner) })
}

func (s *series) visitFiles(visit func(path string, scanner *bufio.Scanner) error) error {
	for _, path := range s.paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		scanner := bufio.NewScanner(file)
		scanner.Buffer(make([]byte, 32<<10), maxLineSize)
		if err := errors.Join(visit(path, scanner), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func decodeLine(text []byte) (l line, isBlank, isWhole bool) {
	// A power cut can leave NUL bytes, and an editor a byte order mark.
	text = bytes.Trim(bytes.TrimPrefix(text, []byte("\ufeff")), "\x00 \t")
	err := json.Unmarshal(text, &l)
	return l, len(text) == 0, err == nil && l.Version >= 1 && !l.Time.IsZero() && l.Event != "" && l.Node >= 0
}

func (s *series) readLines(ctx context.Context, q *query, path string, scanner *bufio.Scanner) error {
	var batch []line
	sendBatch := func() {
		select {
		case s.batches <- batch:
		case <-ctx.Done():
		}
		batch = make([]line, 0, batchSize)
	}
	for number := 1; ctx.Err() == nil && scanner.Scan(); number++ {
		isInSegment := s.segmentCount == 1 || min(s.segments.addLine(scanner.Bytes()), s.segmentCount-1) == s.segmentIndex
		if !isInSegment && s.segmentIndex > 0 {
			continue
		}
		switch next, isBlank, isWhole := decodeLine(scanner.Bytes()); {
		case isBlank:
		case next.Version > maxFormatVersion:
			return fmt.Errorf("line %d has the format version %d, expected at most %d; use a later release", number, next.Version, maxFormatVersion)
		case !isWhole:
			q.reportGap(time.Time{}, time.Time{}, "%s: line %d is not a whole line of an audit log", path, number)
		default:
			s.checkSequence(q, &next)
			if isInSegment && next.Event != eventSkipChanges && next.Event != eventChangeTopology && (q.KeyID == "" || next.KeyID == q.KeyID) {
				if batch = append(batch, next); len(batch) == batchSize {
					sendBatch()
				}
			}
		}
	}
	sendBatch()
	return cmp.Or(scanner.Err(), ctx.Err())
}

// fillLines reports whether the series has another line.
func (s *series) fillLines() bool {
	for isOpen := true; isOpen && len(s.lines) == 0; {
		s.lines, isOpen = <-s.batches
	}
	return len(s.lines) > 0
}
