package provision

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// hostColumns is the order of the columns in a list without a header.
var hostColumns = []string{"host", "zone", "nodes"}

// HostEntry is one line of a list of hosts.
type HostEntry struct {
	Host, Zone string
	NodeCount  int
}

// LoadHosts reads a list with the columns host, zone and optionally nodes,
// separated by commas, semicolons, tabs or spaces. A header may reorder the
// columns, and # starts a comment. Letter case is ignored.
func LoadHosts(path string) ([]HostEntry, error) {
	text, err := inputfile.ReadText(path, inputfile.MaxSize)
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(text) {
		return nil, fmt.Errorf("%s is not UTF-8 text; save it as UTF-8", path)
	}
	var entries []HostEntry
	columns, lineNumbers := hostColumns, map[HostEntry]int{}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		fields, err := splitFields(strings.ToLower(line))
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		// Excel reads and writes a first line that names the separator.
		if content := strings.Join(fields, ""); content == "" || content == "sep=" {
			continue
		}
		if header := parseHeader(fields); header != nil {
			columns = header
			continue
		}
		entry, err := parseHostEntry(columns, fields)
		// A run of tabs may align columns, or enclose an empty cell. Both readings must agree if both are valid.
		if cells := strings.Split(strings.ToLower(line), "\t"); err == nil && !strings.ContainsAny(line, `,;"#`) {
			for i := range cells {
				cells[i] = strings.TrimSpace(cells[i])
			}
			if other, otherErr := parseHostEntry(columns, cells); otherErr == nil && other != entry {
				err = errors.New("an empty cell between tabs makes the columns ambiguous; fill it, or separate the columns with commas")
			}
		}
		key := HostEntry{Host: entry.Host, Zone: entry.Zone}
		if previous := lineNumbers[key]; err == nil && previous != 0 {
			err = fmt.Errorf("host %s repeats line %d; use the column nodes for several nodes on a host", entry.Host, previous)
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		lineNumbers[key] = index + 1
		entries = append(entries, entry)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%s lists no hosts, expected lines of the form host,zone[,nodes]", path)
	}
	return entries, nil
}

// columnAliases maps other customary headings to hostColumns.
var columnAliases = map[string]string{
	"hostname": "host", "hosts": "host", "address": "host", "ip": "host", "ipaddress": "host", "server": "host",
	"zones": "zone", "az": "zone", "availabilityzone": "zone", "nodecount": "nodes",
}

// parseHeader returns the columns that a line names, or nil unless they include host and zone.
// Of several headings for one column, the exact name wins, and otherwise the first.
func parseHeader(fields []string) []string {
	columns := slices.Clone(fields)
	for index, field := range fields {
		name := strings.NewReplacer(" ", "", "_", "", "-", "").Replace(field)
		if column := columnAliases[name]; column != "" && !slices.Contains(columns, column) {
			columns[index] = column
		}
	}
	if !slices.Contains(columns, "host") || !slices.Contains(columns, "zone") {
		return nil
	}
	return columns
}

// splitFields returns the trimmed fields of a line, without its comment.
func splitFields(line string) ([]string, error) {
	line, _, _ = strings.Cut(line, "#")
	separatorIndex := strings.IndexAny(line, ",;")
	if separatorIndex < 0 {
		line = strings.TrimSpace(line)
		if !strings.Contains(line, "\t") {
			return strings.Fields(line), nil
		}
		// Tabs that align columns come in runs.
		line = strings.Join(strings.FieldsFunc(line, func(r rune) bool { return r == '\t' }), ",") + ","
		separatorIndex = len(line) - 1
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = rune(line[separatorIndex]), true
	fields, err := reader.Read()
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	for index := range fields {
		fields[index] = strings.TrimSpace(fields[index])
	}
	return fields, nil
}

func parseHostEntry(columns, fields []string) (HostEntry, error) {
	values := map[string]string{}
	for index, field := range fields {
		if field == "" {
			continue
		}
		// Without a column nodes, an unknown one may be a misspelling of it.
		if index >= len(columns) || !slices.Contains(hostColumns, columns[index]) && !slices.Contains(columns, "nodes") {
			return HostEntry{}, fmt.Errorf("column %d has the unexpected value %q; the columns are host, zone and nodes", index+1, field)
		}
		values[columns[index]] = field
	}
	host, err := ParseHost(values["host"])
	if err != nil {
		return HostEntry{}, err
	}
	entry := HostEntry{Host: host, Zone: values["zone"], NodeCount: 1}
	if entry.Zone == "" {
		return HostEntry{}, fmt.Errorf("host %s has no zone, expected host,zone[,nodes]", host)
	}
	if text := values["nodes"]; text != "" {
		if entry.NodeCount, err = strconv.Atoi(strings.TrimSuffix(text, ".0")); err != nil || entry.NodeCount < 1 || entry.NodeCount > topology.MaxGroupCount {
			return HostEntry{}, fmt.Errorf("nodes is %q, expected an integer from 1 to %d", text, topology.MaxGroupCount)
		}
	}
	return entry, nil
}

// normalizeHost returns one spelling for the results of ParseHost that name one host.
func normalizeHost(host string) string {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().String()
	}
	return strings.TrimSuffix(host, ".")
}

// checkHostZone returns an error if nodes other than skippedNode run on host, and none of them in zone.
func (m *Manifest) checkHostZone(host, zone string, skippedNode int) (err error) {
	for node, entry := range m.Nodes {
		if node == skippedNode || normalizeHost(entry.Host) != normalizeHost(host) {
			continue
		}
		if entry.Zone == zone {
			return nil
		}
		err = newZoneError(host, entry.Zone, zone)
	}
	return err
}

func newZoneError(host, firstZone, secondZone string) error {
	return fmt.Errorf("host %s is in the zones %s and %s, expected one zone per host", host, firstZone, secondZone)
}

// ComputePlacements arranges hosts into new groups with one node per zone. Zones keep
// their seats in the manifest, or take them in order of appearance. A node gets
// the lowest ports from firstPort that are above those in use on its host.
func (m *Manifest) ComputePlacements(entries []HostEntry, firstPort int) ([]Placement, error) {
	var zones []string
	nextPorts, zonesByHost := map[string]int{}, map[string]string{}
	for node, existing := range m.Nodes {
		if node < seat.Count {
			zones = append(zones, existing.Zone)
		}
		nextPorts[existing.Host] = max(nextPorts[existing.Host], existing.Port+PortsPerNode)
	}
	var zoneErr error
	hostsByZone := map[string][]string{}
	for _, entry := range entries {
		// A rehearsal on one machine may use one loopback address for all zones.
		host := normalizeHost(entry.Host)
		if zone := cmp.Or(zonesByHost[host], entry.Zone); zone != entry.Zone && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return nil, newZoneError(entry.Host, zone, entry.Zone)
		}
		zonesByHost[host], zoneErr = entry.Zone, cmp.Or(zoneErr, m.checkHostZone(entry.Host, entry.Zone, -1))
		if !slices.Contains(zones, entry.Zone) {
			zones = append(zones, entry.Zone)
		}
		hostsByZone[entry.Zone] = append(hostsByZone[entry.Zone], slices.Repeat([]string{entry.Host}, entry.NodeCount)...)
	}
	if len(zones) != seat.Count {
		return nil, fmt.Errorf("the cluster would have %d zones (%s), expected exactly %d", len(zones), strings.Join(zones, ", "), seat.Count)
	}
	if zoneErr != nil {
		return nil, zoneErr
	}
	groupCount := len(hostsByZone[zones[0]])
	for _, zone := range zones {
		if nodeCount := len(hostsByZone[zone]); nodeCount != groupCount {
			return nil, fmt.Errorf("zone %s has %d new nodes and zone %s has %d, expected the same number in each zone", zones[0], groupCount, zone, nodeCount)
		}
	}
	var placements []Placement
	for group := range groupCount {
		for _, zone := range zones {
			host := hostsByZone[zone][group]
			port := max(nextPorts[host], firstPort)
			nextPorts[host] = port + PortsPerNode
			placements = append(placements, Placement{Host: host, Zone: zone, Port: port})
		}
	}
	return placements, nil
}
