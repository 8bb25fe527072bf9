package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func loadHostsText(t *testing.T, text string) ([]HostEntry, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "hosts.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadHosts(path)
}

func TestLoadHostsAcceptsCommonSpellings(t *testing.T) {
	const plain = "a.example.com,east,1\n2001:db8::1,west,2\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":            plain,
		"utf-16":           utf16,
		"bom and crlf":     "\ufeffHost,Zone,Nodes\r\na.example.com,east,\r\n2001:db8::1,west,2\r\n,,\r\n",
		"cr":               "a.example.com,east\r2001:db8::1,west,2",
		"semicolons":       "host;zone;nodes\na.example.com;east;1\n2001:db8::1;west;2\n",
		"tabs":             "a.example.com\t\teast\n2001:db8::1\twest\t2\n",
		"spaces, comments": "# fleet, first half\n\n  a.example.com   east # old\n[2001:DB8:0::1] west 2\n",
		"quotes, case":     `"A.Example.COM", "East ", "1"` + "\n 2001:db8::1 , WEST , 2 \n",
		"extra column":     "host,rack,zone,nodes\na.example.com,r1,east,1\n2001:db8::1,r2,west,2\n",
		"other headings":   "Hostname,Zone,Nodes\na.example.com,east,1\n2001:db8::1,west,2\n",
		"spaced headings":  "Host name;IP;Availability Zone;Nodes\na.example.com;10.0.0.1;east;1\n2001:db8::1;;west;2\n",
		"spreadsheet":      "sep=;\nhost;zone;nodes\na.example.com;east;1.0\n2001:db8::1;west;2.0\n",
		"column order":     "zone,nodes,host\neast,1,a.example.com\nwest,2,2001:db8::1\n",
	} {
		t.Run(name, func(t *testing.T) {
			entries, err := loadHostsText(t, text)
			require.NoError(t, err)
			require.Equal(t, []HostEntry{{"a.example.com", "east", 1}, {"2001:db8::1", "west", 2}}, entries)
		})
	}
}

func TestLoadHostsNamesTheLineAndTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                         "lists no hosts",
		"a,east\nb\n":              "line 2: host b has no zone",
		"a:7400,east\n":            `line 1: host is "a:7400"`,
		"10.0.0.256,east\n":        `host is "10.0.0.256"`,
		"0.0.0.0,east\n":           `host is "0.0.0.0"`,
		"a,east,0\n":               `nodes is "0"`,
		"a,east,1,rack\n":          `column 4 has the unexpected value "rack"`,
		"a,east\nA,East\n":         "line 2: host a repeats line 1",
		"a,z\xfcrich\n":            "is not UTF-8",
		"a,\"east\n":               "line 1: extraneous or missing",
		"host,zone,count\na,b,2\n": "the columns are host, zone and nodes",
	} {
		_, err := loadHostsText(t, text)
		require.ErrorContains(t, err, expected, "%q", text)
	}
}

func listHosts(prefix string, nodeCount int) []HostEntry {
	var entries []HostEntry
	for zone := range 7 {
		entries = append(entries, HostEntry{Host: fmt.Sprint(prefix, zone), Zone: fmt.Sprint("zone", zone), NodeCount: nodeCount})
	}
	return entries
}

func TestComputePlacementsPutsOneNodePerZoneInEachGroup(t *testing.T) {
	entries, err := LoadHosts("../../../deploy/hosts.example.csv")
	require.NoError(t, err)
	placements, err := (&Manifest{}).ComputePlacements(entries, DefaultPort)
	require.NoError(t, err)
	require.Len(t, placements, 14)
	for node, placement := range placements {
		require.Equal(t, fmt.Sprintf("zone-%c", 'a'+node%7), placement.Zone)
	}
	require.Equal(t, Placement{"vault-a2.example.com", "zone-a", 7400}, placements[7])
	require.Equal(t, Placement{"vault-b1.example.com", "zone-b", 7403}, placements[8])
}

func TestComputePlacementsKeepsSeatsAndPortsOfExistingNodes(t *testing.T) {
	operator := createTestOperator(t, 2)
	entries := listHosts("host", 1)
	entries[0], entries[6] = entries[6], entries[0]
	placements, err := operator.Manifest.ComputePlacements(entries, DefaultPort)
	require.NoError(t, err)
	require.Equal(t, Placement{"host0", "zone0", 7406}, placements[0])

	entries[0].Zone = "other"
	_, err = operator.Manifest.ComputePlacements(entries, DefaultPort)
	require.ErrorContains(t, err, "8 zones")
}

func TestComputePlacementsRefusesUnevenZones(t *testing.T) {
	entries := listHosts("host", 1)
	_, err := (&Manifest{}).ComputePlacements(entries[:6], DefaultPort)
	require.ErrorContains(t, err, "6 zones")
	entries[1].Host = entries[0].Host
	_, err = (&Manifest{}).ComputePlacements(entries, DefaultPort)
	require.ErrorContains(t, err, "host host0 is in the zones zone0 and zone1")
	entries = listHosts("host", 1)
	entries[3].NodeCount = 2
	_, err = (&Manifest{}).ComputePlacements(entries, DefaultPort)
	require.ErrorContains(t, err, "zone zone0 has 1 new nodes and zone zone3 has 2")
}
