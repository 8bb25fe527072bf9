package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

// checkFleetSettings requires the size and the settings that the rules assume.
func checkFleetSettings(directory string) error {
	var document struct {
		Topology struct {
			Groups   []any
			Settings struct {
				RefreshIntervalMs int64 `json:"refresh_interval_ms"`
				MaxAbsenceMs      int64 `json:"max_absence_ms"`
			}
		}
	}
	if err := readJSONFile(filepath.Join(directory, "topology.json"), &document); err != nil {
		return err
	}
	if t := document.Topology; len(t.Groups) != initialGroupCount ||
		t.Settings.RefreshIntervalMs != refreshInterval.Milliseconds() || t.Settings.MaxAbsenceMs != maxAbsence.Milliseconds() {
		return fmt.Errorf("the fleet in %s needs %d nodes, --refresh-interval %v and --max-absence %v", directory, initialGroupCount*groupSize, refreshInterval, maxAbsence)
	}
	return nil
}

// connectWithout returns the admin credential with an SDK client whose connections to the given nodes fail.
func (w *workload) connectWithout(nodes []int) (*credential, error) {
	isExcluded := map[string]bool{}
	for _, node := range nodes {
		address, err := net.ResolveTCPAddr("tcp", (*w.api.addresses.Load())[node])
		if err != nil {
			return nil, err
		}
		isExcluded[address.String()] = true
	}
	dialer := &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if isExcluded[address] {
			return errors.New("the node is excluded from this phase")
		}
		return nil
	}}
	profile, err := client.LoadProfile(w.admin.profilePath)
	if err != nil {
		return nil, err
	}
	sdk, err := client.New(context.Background(), profile, client.Options{Dialer: dialer})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	sdk.Connect(ctx)
	return &credential{id: w.admin.id, sdkClients: map[string]*client.Client{routeSDK: sdk}}, nil
}
