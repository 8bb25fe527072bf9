package node

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMachineThatCanHibernateIsRefused(t *testing.T) {
	const header = "Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority\n"
	const file, zram = "/swap.img                               file\t\t2097148\t\t0\t\t-2\n", "/dev/zram0                              partition\t8388604\t\t0\t\t100\n"
	for name, test := range map[string]struct {
		states, swaps string
		isRefused     bool
	}{
		"a swap file":            {states: "freeze mem disk\n", swaps: header + zram + file, isRefused: true},
		"nohibernate":            {states: "freeze mem\n", swaps: header + file},
		"no swap":                {states: "freeze mem disk\n", swaps: header},
		"swap in memory":         {states: "freeze mem disk\n", swaps: header + zram},
		"no management of power": {swaps: header + file},
	} {
		t.Run(name, func(t *testing.T) {
			err := checkMachine(&Config{}, fstest.MapFS{"sys/power/state": {Data: []byte(test.states)}, "proc/swaps": {Data: []byte(test.swaps)}})
			if test.isRefused {
				require.ErrorContains(t, err, "hibernate to /swap.img")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
