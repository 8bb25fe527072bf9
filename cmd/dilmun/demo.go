package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

const (
	demoKeysPerScheme = 4
	demoRefreshCount  = 3
	// demoTimeout bounds each wait and each request, and allows for a busy machine.
	demoTimeout = time.Minute
)

type demoCommand struct{}

// demo is the state of one run.
type demo struct {
	app     *application
	cluster *localcluster.Cluster
	sdk     *client.Client
	// keys hold the public keys from their creation, and the latest saved epochs.
	keys           []client.Key
	signatureCount int
}

func (demoCommand) Run(ctx context.Context, app *application) (err error) {
	directory, err := os.MkdirTemp("", "dilmun-demo-")
	if err != nil {
		return err
	}
	d := &demo{app: app}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		if d.cluster != nil {
			err = errors.Join(err, d.cluster.StopNodes(context.WithoutCancel(ctx)))
			for node := range d.cluster.GetNodeCount() {
				err = errors.Join(err, os.RemoveAll(d.cluster.GetWitnessPath(node)))
			}
		}
		if err = errors.Join(err, os.RemoveAll(directory)); err == nil {
			err = app.printResult(object{"step": "done", "signature_count": d.signatureCount},
				"Done. All %d signatures verify under the original public keys. The nodes are stopped and their files removed.", d.signatureCount)
		}
	}()
	if d.cluster, err = localcluster.StartCluster(ctx, localcluster.Options{Directory: directory, Settings: topology.Settings{SpareShards: 1}}); err != nil {
		return err
	}
	if d.sdk, err = d.cluster.OpenClient(ctx, client.Options{Timeout: demoTimeout}); err != nil {
		return err
	}
	defer d.sdk.Close()
	if err := d.printStep("start", "Started %d node processes in %s. Any %d of them can sign.", seat.Count, directory, seat.Threshold); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{
		d.createKeys, d.signWithAllKeys,
		func(ctx context.Context) error { return d.killNodes(ctx, 4, 5, 6) }, d.refreshKeys, d.signWithAllKeys,
		func(ctx context.Context) error { return d.restartNodes(ctx, 4, 5, 6) },
		func(ctx context.Context) error { return d.killNodes(ctx, 0, 1, 2) }, d.signWithAllKeys,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) printStep(step, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	return d.app.printResult(object{"step": step, "message": message}, "%s", message)
}

func (d *demo) createKeys(ctx context.Context) error {
	text := fmt.Sprintf("Created %d keys per scheme. No process ever holds a whole private key.", demoKeysPerScheme)
	for _, scheme := range keyid.Schemes {
		keys, err := d.sdk.CreateKeys(ctx, scheme, demoKeysPerScheme, client.CreateOptions{})
		if err != nil {
			return fmt.Errorf("create %v keys: %w", scheme, err)
		}
		d.keys = append(d.keys, keys...)
		text += fmt.Sprintf("\n  %-15v  public key %x", scheme, keys[0].PublicKey)
	}
	return d.printStep("create", "%s", text)
}

// signWithAllKeys verifies each signature with code that the signers do not use.
func (d *demo) signWithAllKeys(ctx context.Context) error {
	text := "Signed with every key, and verified each signature."
	for index, key := range d.keys {
		message := make([]byte, history.DigestSize)
		rand.Read(message)
		signature, err := d.sdk.Sign(ctx, key.ID, message, client.SignOptions{})
		if err == nil {
			err = history.VerifySignature(key.Scheme, key.PublicKey, message, signature.Bytes, signature.RecoveryID)
		}
		if err != nil {
			return fmt.Errorf("sign with key %s: %w", key.ID, err)
		}
		if signature.Epoch < key.Epoch {
			return fmt.Errorf("key %s signed in epoch %d, expected at least %d", key.ID, signature.Epoch, key.Epoch)
		}
		d.signatureCount++
		if index%demoKeysPerScheme == 0 {
			text += fmt.Sprintf("\n  %-15v  epoch %d, nodes %v, signature %x...", key.Scheme, signature.Epoch, signature.Signers, signature.Bytes[:12])
		}
	}
	return d.printStep("sign", "%s", text)
}

func (d *demo) killNodes(ctx context.Context, nodes ...int) error {
	for _, node := range nodes {
		if err := d.cluster.KillNode(ctx, node); err != nil {
			return err
		}
	}
	return d.printStep("kill", "Killed nodes %v.", nodes)
}

// refreshKeys refreshes the first key of each scheme, and with it its shard.
func (d *demo) refreshKeys(ctx context.Context) error {
	for index := 0; index < len(d.keys); index += demoKeysPerScheme {
		key := &d.keys[index]
		for range demoRefreshCount {
			refreshed, err := d.sdk.RefreshKey(ctx, key.ID)
			if err != nil {
				return fmt.Errorf("refresh key %s: %w", key.ID, err)
			}
			if refreshed.Epoch <= key.Epoch {
				return fmt.Errorf("key %s is in epoch %d after a refresh, expected more than %d", key.ID, refreshed.Epoch, key.Epoch)
			}
			key.Epoch = refreshed.Epoch
		}
	}
	return d.printStep("refresh", "Refreshed the keys %d times without them. The other nodes erased their old shares.", demoRefreshCount)
}

func (d *demo) restartNodes(ctx context.Context, nodes ...int) error {
	for _, node := range nodes {
		if err := d.cluster.StartNode(ctx, node); err != nil {
			return err
		}
	}
	if err := fleetstatus.WaitUntil(ctx, d.sdk, demoTimeout, func(report *fleetstatus.Report) error { return report.CheckCurrent(seat.Count) }); err != nil {
		return err
	}
	return d.printStep("restart", "Restarted nodes %v. They applied the refreshes that they had missed.", nodes)
}
