package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type fleetReplaceCACommand struct{}

func (fleetReplaceCACommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.ReplaceAuthority(); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{}, "The new CA is trusted beside the old one. Copy manifest.json to each host and run `dilmun node install` there; no restart is needed. "+
		"Then run `dilmun fleet retire-ca`.")
}

type fleetRetireCACommand struct{}

func (fleetRetireCACommand) Run(ctx context.Context, session *operatorSession) error {
	if err := checkIssuer(ctx, session); err != nil {
		return err
	}
	if err := session.RetireAuthorities(); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{}, "Only the new CA is trusted. A node that is down needs `dilmun node install` before it starts.")
}

// checkIssuer returns an error if a running node presents a certificate of another CA than the issuing one.
func checkIssuer(ctx context.Context, session *operatorSession) error {
	roots, err := pki.ParseRoots([]byte(session.GetIssuerCertificate()))
	if err != nil {
		return err
	}
	return provision.RunInParallel(session.GetEnrolledCount(), func(node int) error {
		ctx, cancel := context.WithTimeout(ctx, replaceAnswerTimeout)
		defer cancel()
		dialer := tls.Dialer{Config: pki.NewClientConfig(roots, node)}
		connection, err := dialer.DialContext(ctx, "tcp", session.Topology.GetMember(node).APIAddress)
		if err == nil {
			return connection.Close()
		}
		if _, isRefused := errors.AsType[*tls.CertificateVerificationError](err); isRefused {
			return fmt.Errorf("node %d would be cut off, because it does not present a certificate of the new CA. %s %w", node, installHint, err)
		}
		return nil
	})
}
