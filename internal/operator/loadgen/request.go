package loadgen

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

func (r *runner) sendRequest(ctx context.Context, request *request) {
	var record history.Record
	if request.creation != nil && request.Operation != history.OperationCreateKey {
		<-request.creation.done
		if request.creation.doneUS > request.AtUS {
			record.KeyReadyUS = request.creation.doneUS
		}
	}
	sentUS := r.getTimeUS()
	err := r.callService(ctx, request, &record)
	r.finishRequest(request, &record, sentUS, err)
}

// callService performs a request and stores its result in record.
func (r *runner) callService(ctx context.Context, request *request, record *history.Record) (err error) {
	switch {
	case request.Operation == history.OperationCreateKey:
		*request.key, err = r.Wallets.newWallet().createKey(ctx, r.Service, request.Scheme)
		return err
	case request.key.ID.IsZero():
		return apierror.New(CodeKeyNotCreated, "the creation of %s key %d failed", request.Scheme, request.KeyIndex)
	case request.Operation == history.OperationRefreshKey:
		key, err := r.Service.RefreshKey(ctx, request.key.ID.String())
		if err == nil {
			record.Epoch = &key.Epoch
		}
		return err
	}
	messageSize := history.DigestSize
	if request.Scheme == keyid.Ed25519 {
		messageSize = cmp.Or(request.MessageBytes, messageSize)
	}
	message := r.verifier.makeMessage(request.sequence, messageSize)
	signature, err := r.Service.Sign(ctx, request.key.ID.String(), message, client.SignOptions{Owner: request.key.wallet.deriveOwner()})
	if err != nil {
		return err
	}
	record.Message, record.Signature, record.Epoch, record.Signers = message, signature.Bytes, &signature.Epoch, signature.Signers
	if request.Scheme == keyid.ECDSA {
		record.RecoveryID = &signature.RecoveryID
	}
	return nil
}

func (r *runner) finishRequest(request *request, record *history.Record, sentUS int64, err error) {
	record.DoneUS = r.getTimeUS()
	record.Operation, record.Scheme, record.AtUS = request.Operation, request.Scheme, request.AtUS
	if err != nil {
		record.Error, record.ErrorMessage = string(apierror.GetCode(err)), err.Error()
	} else if request.Operation == history.OperationSign {
		r.verifier.addSignature(request.key, request.sequence, record)
	}
	if key := request.key; r.history != nil && !key.ID.IsZero() {
		record.KeyID, record.PublicKey = key.ID.String(), key.GetPublicKey()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.addRecord(request.Class, record, sentUS)
	if r.history != nil {
		if err := r.history.Encode(record); err != nil {
			r.abort(fmt.Errorf("write the history: %w", err))
		}
	}
	// The creation's record must precede those of the requests for its key.
	if request.Operation == history.OperationCreateKey {
		if err == nil {
			r.result.CreatedKeys = append(r.result.CreatedKeys, *request.key)
		}
		request.creation.doneUS = record.DoneUS
		close(request.creation.done)
	}
}
