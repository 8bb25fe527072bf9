package node

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus/advice"
)

// AlertCertificateInvalid reports that no new client or peer can connect to the node. Open connections continue.
const AlertCertificateInvalid member.AlertName = "certificate_invalid"

// getStatus returns the status of the control plane, completed with its text and the state of the TLS certificate.
func (n *node) getStatus() member.Status {
	status := n.driver.getStatus()
	status.WaitingFor = cmp.Or(status.WaitingFor, advice.DescribeWait(n.group, &status.Recovery))
	if err := n.identity.CheckCertificate(); err != nil {
		status.Alerts = append(slices.Clip(status.Alerts), member.Alert{Name: AlertCertificateInvalid, Message: "no new client or peer accepts this node's TLS certificate"})
		status.WaitingFor, status.Remedy = "a valid TLS certificate: "+err.Error(), pki.CertificateRemedy
	}
	return status
}
