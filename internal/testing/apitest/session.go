package apitest

import "github.com/dilmun-keyvault/dilmun/internal/model/keyring"

// SetSessionBeacons changes the session generation in the node's records of all keys with an owner.
func (n *Node) SetSessionBeacons(beacons *keyring.SessionBeacons) { n.ring.SetSessionBeacons(beacons) }
