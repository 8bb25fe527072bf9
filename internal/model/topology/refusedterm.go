package topology

// IsUncertifiedTerm reports whether the body starts a term, so that no root has certified it.
func (s *Signed) IsUncertifiedTerm() bool { return s.Root.Term != "" && s.Parent == ID{} }

// MayBeRefusedTerm reports whether s has no certificate and conflicts with other. An outdated operator directory may have
// given it any version, so it must not block the manifests of the same operators or their successors. The logs decide between both.
func (s *Signed) MayBeRefusedTerm(other *Signed) bool {
	return s.IsUncertifiedTerm() && s.ApprovedID != other.ApprovedID && !s.Supersedes(other) && !other.Supersedes(s) && other.HasOperatorsOf(s)
}

// FindGroup returns a group without addresses and keys if t lacks number. A client that discards a refused term may still have calls to that term's groups.
func (t *Topology) FindGroup(number uint16) *Group {
	if int(number) >= len(t.Groups) {
		return new(Group)
	}
	return &t.Groups[number]
}

// FindMember is GetMember with the tolerance of FindGroup.
func (t *Topology) FindMember(node int) *Member {
	group, index := LocateNode(node)
	return &t.FindGroup(group).Members[index]
}
