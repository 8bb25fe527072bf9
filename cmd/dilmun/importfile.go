package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

const (
	// maxImportLineSize allows for the longest private key, passphrase and owner in JSON escapes.
	maxImportLineSize = 32 << 10
	// parsedLineCount lines are parsed in parallel, because a mnemonic takes milliseconds.
	parsedLineCount = 4096
	// maxReportedLineCount bounds the invalid lines that an error lists.
	maxReportedLineCount = 20
)

var (
	importFieldNames = []string{"scheme", "private_key", "label", "namespace", "path", "passphrase", "chain_code", "owner", "owner_type"}
	// fieldNamePattern matches the unknown names that an error may quote. A secret is longer.
	fieldNamePattern = regexp.MustCompile(`^[A-Za-z_ -]{1,24}$`)
)

// importFile is the content of a valid file for `key import`.
type importFile struct {
	imports []*client.Import
	// lineNumbers is indexed like imports, and counts from 1.
	lineNumbers []int
}

func (f *importFile) eraseKeys() {
	for _, parsed := range f.imports {
		parsed.Erase()
	}
}

type importName struct {
	scheme           client.Scheme
	label, namespace string
}

type importLine struct {
	number int
	text   []byte
	name   importName
	parsed *client.Import
	err    error
}

// readImportFile reads JSON Lines. Its error lists the invalid lines, and quotes no value.
// defaultNamespace, if not empty, is that of the lines without one.
func readImportFile(reader io.Reader, defaultNamespace string) (*importFile, error) {
	file, firstLines := &importFile{}, map[importName]int{}
	var pending []importLine
	var failures []string
	failureCount := 0
	parsePending := func() {
		_ = provision.RunInParallel(len(pending), func(index int) error { // No task returns an error.
			pending[index].name, pending[index].parsed, pending[index].err = parseImportLine(pending[index].text)
			clear(pending[index].text)
			return nil
		})
		for _, line := range pending {
			if line.err == nil {
				file.imports, file.lineNumbers = append(file.imports, line.parsed), append(file.lineNumbers, line.number)
				line.name.namespace = cmp.Or(line.name.namespace, defaultNamespace, topology.DefaultNamespace)
				if first := firstLines[line.name]; first == 0 {
					firstLines[line.name] = line.number
					continue
				}
				line.err = fmt.Errorf("line %d has the same scheme and label", firstLines[line.name])
			}
			if failureCount++; failureCount <= maxReportedLineCount {
				failures = append(failures, fmt.Sprintf("line %d: %s", line.number, getErrorMessage(line.err)))
			}
		}
		pending = pending[:0]
	}
	scanner, number := bufio.NewScanner(reader), 1
	scanner.Buffer(nil, maxImportLineSize)
	for ; scanner.Scan(); number++ {
		if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
			pending = append(pending, importLine{number: number, text: bytes.Clone(text)})
		}
		if len(pending) == parsedLineCount {
			parsePending()
		}
	}
	parsePending()
	err := scanner.Err()
	switch {
	case errors.Is(err, bufio.ErrTooLong):
		err = fmt.Errorf("line %d has more than %d bytes, expected one JSON object per line; nothing was imported", number, maxImportLineSize)
	case err != nil:
	case failureCount > 0:
		err = fmt.Errorf("nothing was imported, because of %d invalid lines:\n%s", failureCount, strings.Join(failures, "\n"))
	case len(file.imports) == 0:
		err = errors.New("the input has no key")
	default:
		return file, nil
	}
	file.eraseKeys()
	return nil, err
}

// getErrorMessage omits the code of an API error.
func getErrorMessage(err error) string {
	if failure, hasCode := errors.AsType[*client.Error](err); hasCode {
		return failure.Message
	}
	return err.Error()
}

func parseImportLine(text []byte) (importName, *client.Import, error) {
	fields, err := decodeImportFields(text)
	if err != nil {
		return importName{}, nil, err
	}
	var scheme schemeFlag
	var chainCode, owner hexBytes
	_ = scheme.UnmarshalText([]byte(fields["scheme"])) // ParseImport reports an unknown one, and does not quote it.
	if chainCode.UnmarshalText([]byte(fields["chain_code"])) != nil || owner.UnmarshalText([]byte(fields["owner"])) != nil {
		return importName{}, nil, errors.New("chain_code or owner is not an even number of hex digits")
	}
	// An export that has lost one of these must not give a key that others can use.
	for _, name := range []string{"owner", "namespace"} {
		if value, isGiven := fields[name]; isGiven && (value == "" || name == "owner" && len(owner) == 0) {
			return importName{}, nil, fmt.Errorf("%s is empty or null; give it a value, or omit it", name)
		}
	}
	parsed, err := client.ParseImport(client.ImportInput{
		Scheme: scheme.scheme, PrivateKey: fields["private_key"], Path: fields["path"], Passphrase: fields["passphrase"], ChainCode: chainCode,
		Label: fields["label"], Namespace: fields["namespace"], Owner: owner, OwnerType: client.OwnerType(strings.ToLower(fields["owner_type"])),
	})
	return importName{scheme.scheme, fields["label"], fields["namespace"]}, parsed, err
}

// decodeImportFields returns null as the empty text, and the array of a private key or the integer of a label as it is written.
func decodeImportFields(text []byte) (map[string]string, error) {
	var values map[string]jsontext.Value
	if err := json.Unmarshal(text, &values); errors.Is(err, jsontext.ErrDuplicateName) {
		return nil, errors.New("the object has a field twice")
	} else if err != nil {
		return nil, errors.New(`expected one JSON object in UTF-8, such as {"scheme": "ed25519", "private_key": "...", "label": "user-1"}`)
	}
	fields := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		value, field := values[name], ""
		defer clear(value)
		switch {
		case !slices.Contains(importFieldNames, name):
			return nil, fmt.Errorf("unknown field %q, expected %s", fieldNamePattern.FindString(name), strings.Join(importFieldNames, ", "))
		case name == "private_key" && value.Kind() == '[', name == "label" && len(bytes.Trim(value, "0123456789")) == 0:
			field = string(value)
		case json.Unmarshal(value, &field) != nil:
			return nil, fmt.Errorf("%s is not a JSON string", name)
		}
		fields[name] = field
	}
	return fields, nil
}
