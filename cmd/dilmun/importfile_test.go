package main

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const importedSecret = "ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"

func formatImportLine(fields string) string {
	return fmt.Sprintf(`{"scheme": "bip340", "private_key": %q, %s}`, importedSecret, fields)
}

func listValidImportLines() []string {
	var keypair []int
	for _, value := range ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) {
		keypair = append(keypair, int(value))
	}
	array, _ := json.Marshal(keypair)
	return []string{
		formatImportLine(`"label": "a", "chain_code": null, "path": ""`) + "\r",
		"",
		formatImportLine(`"label": 4711, "chain_code": "0x` + importedSecret + `"`),
		fmt.Sprintf(` {"label": "a", "scheme": "Ed25519", "private_key": %s}`, array),
	}
}

func TestImportFileKeepsTheNumbersOfItsLines(t *testing.T) {
	file, err := readImportFile(strings.NewReader(strings.Join(listValidImportLines(), "\n")), "")
	require.NoError(t, err)
	require.Equal(t, []int{1, 3, 4}, file.lineNumbers)
}

func TestInvalidImportLineGetsItsNumberAndCauseWithoutItsSecret(t *testing.T) {
	for cause, line := range map[string]string{
		"line 1 has the same scheme and label": formatImportLine(`"label": "a"`),
		"label must be 1 to 128":               formatImportLine(`"path": null`),
		"label must be":                        formatImportLine(`"label": "a b"`),
		"label is the private key":             formatImportLine(`"label": "` + importedSecret + `"`),
		"line 1 has the same scheme":           formatImportLine(`"label": "a", "namespace": "default"`),
		"label is the private key, and":        formatImportLine(`"label": "0x` + importedSecret + `"`),
		"owner is the private key":             formatImportLine(`"label": "b", "owner": "` + importedSecret + `"`),
		"label is not a JSON string":           formatImportLine(`"label": 4.7e3`),
		`unknown field "onwer"`:                formatImportLine(`"label": "b", "onwer": "00"`),
		`unknown field ""`:                     formatImportLine(`"` + importedSecret + `": "b"`),
		"the object has a field twice":         formatImportLine(`"label": "b", "label": "c"`),
		"owner is empty or null":               formatImportLine(`"label": "b", "owner": null`),
		"owner has 1 bytes":                    formatImportLine(`"label": "b", "owner": "00"`),
		"owner_type is unknown":                formatImportLine(`"label": "b", "owner_type": "` + importedSecret + `"`),
		"chain_code or owner is not":           formatImportLine(`"label": "b", "chain_code": "` + importedSecret + `x"`),
		"scheme is missing or unknown":         fmt.Sprintf(`{"scheme": %q, "private_key": "bip340", "label": "b"}`, importedSecret),
		"expected one JSON object":             "bip340," + importedSecret + ",b",
	} {
		_, err := readImportFile(strings.NewReader(strings.Join(append(listValidImportLines(), line), "\n")), "")
		require.ErrorContains(t, err, "line 5: "+cause)
		require.NotContains(t, err.Error(), importedSecret[:8])
	}
	_, err := readImportFile(strings.NewReader("\n"+strings.Repeat(importedSecret, 600)), "")
	require.ErrorContains(t, err, "line 2 has more than")
}

func FuzzReadImportFile(f *testing.F) {
	for _, line := range listValidImportLines() {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := readImportFile(strings.NewReader(text), ""); err != nil {
			require.NotContains(t, err.Error(), importedSecret[:32])
		} else {
			require.Len(t, file.imports, len(file.lineNumbers))
		}
	})
}
