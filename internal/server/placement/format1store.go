package placement

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

// A stored list is the result of digestFormat1List, followed by the list's CBOR. It lets a restarted
// member serve while the other group is down. A file that fails the digest is fetched again.

func (s *Service) getFormat1Path(query format1Query) string {
	return filepath.Join(s.config.ListDirectory, fmt.Sprintf("group-%d-home-%d.list", query.Group, query.Home))
}

func (s *Service) digestFormat1List(key format1CacheKey, data []byte) []byte {
	digest := codec.ComputeDigest("format-1-list", s.digestFormat1Page(key, 0, data))
	return digest[:]
}

func (s *Service) readFormat1List(key format1CacheKey) (list []groupstate.Format1Creation, isFound bool) {
	const digestSize = 32
	if s.config.ListDirectory == "" {
		return nil, false
	}
	file, err := os.ReadFile(s.getFormat1Path(key.query))
	isFound = err == nil && len(file) >= digestSize && bytes.Equal(file[:digestSize], s.digestFormat1List(key, file[digestSize:])) &&
		codec.UnmarshalTrusted(file[digestSize:], &list) == nil
	return list, isFound
}

func (s *Service) writeFormat1List(key format1CacheKey, list []groupstate.Format1Creation) {
	if s.config.ListDirectory == "" {
		return
	}
	data := codec.Marshal(list)
	// Mkdir does not create a data directory that has gone missing.
	err := os.Mkdir(s.config.ListDirectory, 0o700)
	if err == nil || errors.Is(err, os.ErrExist) {
		err = atomicfile.Write(s.getFormat1Path(key.query), append(s.digestFormat1List(key, data), data...), 0o600)
	}
	if err != nil {
		s.config.Logger.Warn("cannot store the request IDs of log format 1; the next start fetches them again", "source_group", key.query.Group, "error", err)
	}
}
