package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// modificationSlack covers a file system's coarse modification times.
const modificationSlack = 2 * time.Second

// rewriteBatches finds the batches that an earlier process has appended, and sets rewritten. After a failed sync the page
// cache can show lines that the disk lacks, so a batch counts only once its bytes are written again and synced.
// After an error, the batches of that file are appended again.
func (s *series) rewriteBatches(batches []*batch) {
	s.rewritten = map[*batch]bool{}
	if len(batches) == 0 {
		return
	}
	byFirstLine := map[string]*batch{}
	for _, b := range batches {
		byFirstLine[string(b.Lines[:bytes.IndexByte(b.Lines, '\n')+1])] = b
	}
	var oldest header
	_ = json.NewDecoder(bytes.NewReader(batches[0].Lines)).Decode(&oldest) // With a zero time, all files are read.
	numbers, _ := s.listNumbers()
	paths := []string{s.getPath()}
	for _, number := range slices.Backward(numbers) {
		paths = append(paths, s.getRotatedPath(number))
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		if s.rewritten[batches[0]] || err == nil && info.ModTime().Add(modificationSlack).Before(oldest.Time) {
			return
		}
		if found, err := rewriteFile(path, byFirstLine); err == nil && (len(found) == 0 || (vfs.OS{}).SyncDirectory(s.directory) == nil) {
			for _, b := range found {
				s.rewritten[b] = true
			}
		}
	}
}

// rewriteFile overwrites each whole batch in the file with the same bytes, and syncs the file.
func rewriteFile(path string, byFirstLine map[string]*batch) (found []*batch, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	offset := 0
	for line := range bytes.Lines(data) {
		if b := byFirstLine[string(line)]; err == nil && b != nil && bytes.HasPrefix(data[offset:], b.Lines) {
			_, err = file.WriteAt(b.Lines, int64(offset))
			found = append(found, b)
		}
		offset += len(line)
	}
	if len(found) > 0 {
		err = errors.Join(err, file.Sync())
	}
	return found, errors.Join(err, file.Close())
}
