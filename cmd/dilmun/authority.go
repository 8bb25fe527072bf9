package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type fleetReplaceCACommand struct{ rootFlag }

func (c *fleetReplaceCACommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.applyRootFlag(c.rootFlag); err != nil {
		return err
	}
	err := session.ReplaceAuthority()
	if err == nil || errors.Is(err, provision.ErrNeedsApproval) {
		session.reportUncertifiedNodes()
	}
	if err != nil {
		return err
	}
	return session.pushOrder(ctx, object{}, "The new CA is trusted beside the old one. Copy manifest.json to each host and run `dilmun node install` there; no restart is needed. "+
		"Then run `dilmun fleet retire-ca`.")
}

func (s *operatorSession) reportUncertifiedNodes() {
	if nodes := s.ListUncertifiedNodes(); len(nodes) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: warning: manifest.json has no certificate of the new CA for nodes %v, because they may have been replaced; "+
			"once they run, run `dilmun fleet renew`, and `dilmun node install` on their hosts\n", nodes)
	}
}

type fleetRetireCACommand struct{}

func (fleetRetireCACommand) Run(ctx context.Context, session *operatorSession) error {
	if err := checkIssuer(ctx, session, session.GetIssuerCertificate()); err != nil {
		// The remedy in err needs a manifest with the certificate.
		nodes, issueErr := session.CompleteCertificates()
		if len(nodes) > 0 && issueErr == nil {
			return fmt.Errorf("%w\nmanifest.json lacked the certificates of nodes %v, and has them now; copy it again", err, nodes)
		}
		return errors.Join(err, issueErr)
	}
	session.reportUncertifiedNodes()
	if err := session.RetireAuthorities(); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{}, "Only the new CA is trusted. A node that is down needs `dilmun node install` before it starts.")
}

// checkIssuer returns an error if a running node presents a certificate of a CA that is not in trustedPEM, or if only its peers reach it.
func checkIssuer(ctx context.Context, session *operatorSession, trustedPEM string) error {
	roots, err := pki.ParseRoots([]byte(trustedPEM))
	if err != nil {
		return err
	}
	return provision.RunInParallel(session.GetEnrolledCount(), func(node int) error {
		_, err := fetchCertificate(ctx, session, roots, node)
		if _, isRefused := errors.AsType[*tls.CertificateVerificationError](err); isRefused {
			return fmt.Errorf("node %d would be cut off, because it does not present a certificate of the new CA. %s %w", node, installHint, err)
		}
		if err == nil {
			return nil
		}
		if cause := session.waitForStatus(ctx, func(fleet *client.FleetStatus) error { return checkPeerViews(fleet, node) }); cause != nil {
			return fmt.Errorf("node %d may be cut off, because it may be running and its certificate is unknown; make its API port reachable, or stop it: %w", node, errors.Join(err, cause))
		}
		return nil
	})
}

func fetchCertificate(ctx context.Context, session *operatorSession, roots *pki.Roots, node int) (*x509.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, replaceAnswerTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: pki.NewClientConfig(roots, node)}
	connection, err := dialer.DialContext(ctx, "tcp", session.Topology.GetMember(node).APIAddress)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0], nil
}

// presentsKeyOf reports whether the running node has the TLS key of request.
func presentsKeyOf(ctx context.Context, session *operatorSession, request provision.Request) bool {
	roots, err := pki.ParseRoots([]byte(session.Manifest.CACertificate))
	block, _ := pem.Decode([]byte(request.CertificateRequest))
	if err != nil || block == nil {
		return false
	}
	parsed, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return false
	}
	certificate, err := fetchCertificate(ctx, session, roots, request.Node)
	return err == nil && bytes.Equal(certificate.RawSubjectPublicKeyInfo, parsed.RawSubjectPublicKeyInfo)
}
