package processtest

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func listCores() (cores []int, err error) {
	var affinity unix.CPUSet
	err = unix.SchedGetaffinity(0, &affinity)
	for core := 0; len(cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func formatAffinityPrefix(cores []int) string {
	numbers := make([]string, len(cores))
	for index, core := range cores {
		numbers[index] = strconv.Itoa(core)
	}
	return "taskset -c " + strings.Join(numbers, ",") + " "
}
