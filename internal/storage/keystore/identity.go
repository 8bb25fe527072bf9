package keystore

func (k *fileKeystore) GetIdentity() [32]byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return [32]byte(k.getPayload(metadataRecord)[identityOffset:])
}

func (k *fileKeystore) SetIdentity(identity [32]byte) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	content := *k.getPayload(metadataRecord)
	copy(content[identityOffset:], identity[:])
	_, err := k.updateRecord(metadataRecord, &content)
	return err
}
