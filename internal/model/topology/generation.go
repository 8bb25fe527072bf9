package topology

// GetNextGeneration returns the Generation of the groups that the next enrollment adds.
func (t *Topology) GetNextGeneration() int {
	if len(t.Groups) == 0 {
		return 1
	}
	return t.Groups[len(t.Groups)-1].Generation + 1
}

// CountHomeGroups returns the number of the first groups, which record where the keys of each request ID are.
func (t *Topology) CountHomeGroups() int {
	if t.HomeGroupCount > 0 {
		return min(t.HomeGroupCount, t.CountOldestGroups())
	}
	return t.CountOldestGroups()
}

// CountOldestGroups returns the number of groups in the oldest generation.
func (t *Topology) CountOldestGroups() int {
	count := 1
	for count < len(t.Groups) && t.Groups[count].Generation == t.Groups[0].Generation {
		count++
	}
	return count
}

// HasFormat1Groups reports whether the oldest groups may hold creations of format 1. No other group does.
func (t *Topology) HasFormat1Groups() bool { return t.Groups[0].Generation == 0 }
