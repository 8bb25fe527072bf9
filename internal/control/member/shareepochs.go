package member

// listEpochs returns recovery.Status.LogEpochs and ShareEpochs.
func (m *Member) listEpochs() (logEpochs, shareEpochs []uint64) {
	if m.replica != nil {
		for number, shard := range m.state.Shards {
			logEpochs, shareEpochs = append(logEpochs, shard.Epoch), append(shareEpochs, m.vault.GetReachableEpoch(uint32(number)))
		}
		return logEpochs, shareEpochs
	}
	for number, epoch := range m.getShardEpochs() {
		if epoch > 0 {
			shareEpochs = append(shareEpochs, make([]uint64, max(0, int(number)+1-len(shareEpochs)))...)
			shareEpochs[number] = epoch
		}
	}
	return nil, shareEpochs
}
