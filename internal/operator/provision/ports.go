package provision

import (
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
)

// topologyPortName holds the port in the topology for which a node's listeners are configured. Behind port forwarding they have other ports.
const topologyPortName = "topology-port"

// loadTopologyPort returns 0 if the port is unknown. For a node of a release up to 6f5d503, it is that of the installed topology.
func (h Host) loadTopologyPort(manifest *Manifest, number int) int {
	text, _ := os.ReadFile(h.getNodePath(number, topologyPortName)) // A missing file holds no number.
	if port, err := strconv.Atoi(string(text)); err == nil {
		return port
	}
	// The directory of a local cluster is also its operator's, in which each order replaces the topology at once.
	if hasFile(GetProfilePath(h.Directory)) {
		return 0
	}
	document, _ := inputfile.ReadText(filepath.Join(h.Directory, topologyName), topology.MaxDocumentSize)
	if installed, err := topology.Parse(document, manifest.OperatorKey); err == nil && number < installed.GetNodeCount() && hasFile(h.getNodePath(number, certificateName)) {
		return getPlacement(installed.GetMember(number)).Port
	}
	return 0
}

func (h Host) saveTopologyPort(number int, subdirectory string, port int) error {
	return writeFile(h.getNodePath(number, subdirectory, topologyPortName), []byte(strconv.Itoa(port)), publicMode)
}

// followTopologyPort moves the listeners of a node whose port an order has changed. Call it before signed is installed.
func (h Host) followTopologyPort(manifest *Manifest, signed *topology.Signed, config node.Config) (hasMoved bool, err error) {
	port := getPlacement(signed.GetMember(config.Node)).Port
	if hasMoved = port != h.loadTopologyPort(manifest, config.Node) && moveListeners(&config, port); hasMoved {
		if err := h.saveConfig(config, ""); err != nil {
			return false, err
		}
	}
	return hasMoved, h.saveTopologyPort(config.Node, "", port)
}

// moveListeners gives config the ports from firstPort, and reports whether they differ.
func moveListeners(config *node.Config, firstPort int) bool {
	if _, port, _ := net.SplitHostPort(config.PeerListen); port == strconv.Itoa(firstPort) {
		return false
	}
	for offset, address := range [PortsPerNode]*string{&config.PeerListen, &config.APIListen, &config.AdminListen} {
		if host, _, err := net.SplitHostPort(*address); err == nil {
			*address = net.JoinHostPort(host, strconv.Itoa(firstPort+offset))
		}
	}
	return true
}
