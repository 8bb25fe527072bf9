package loadgen

import (
	"context"
	"encoding/json"
	"fmt"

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
func (r *runner) callService(ctx context.Context, request *request, record *history.Record) error {
	switch {
	case request.Operation == history.OperationCreateKey:
		var err error
		*request.key, err = createKey(ctx, r.Service, request.Scheme)
		return err
	case request.key.ID.IsZero():
		return apierror.New(CodeKeyNotCreated, "the creation of %s key %d failed", request.Scheme, request.KeyIndex)
	case request.Operation == history.OperationRefreshKey:
		epoch, err := r.Service.RefreshKey(ctx, request.key)
		if err != nil {
			return err
		}
		record.Epoch = &epoch
	default:
		message := r.messages.makeMessage(request.sequence, getMessageSize(&request.Event))
		signature, err := r.Service.Sign(ctx, request.key, message)
		if err != nil {
			return err
		}
		record.Message, record.Signature, record.Epoch, record.Signers = message, signature.Bytes, &signature.Epoch, signature.Signers
		if request.Scheme == keyid.ECDSA {
			record.RecoveryID = &signature.RecoveryID
		}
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
	var line []byte
	if r.history != nil {
		line = r.encodeRecord(request, record, err)
	}
	r.mutex.Lock()
	r.result.addRecord(request.Class, record, sentUS)
	if r.history != nil {
		if _, err := r.history.Write(line); err != nil {
			r.abort(fmt.Errorf("write the history: %w", err))
		}
	}
	r.mutex.Unlock()
	// The creation's record must precede those of the requests for its key.
	if request.Operation == history.OperationCreateKey {
		request.creation.doneUS = record.DoneUS
		close(request.creation.done)
	}
}

func (r *runner) encodeRecord(request *request, record *history.Record, requestErr error) []byte {
	// An unsent request has not waited for the creation that writes its key.
	if apierror.GetCode(requestErr) != CodeGeneratorSaturated || request.creation == nil {
		if key := request.key; !key.ID.IsZero() {
			record.KeyID, record.PublicKey = key.ID.String(), key.GetPublicKey()
		}
	}
	line, err := json.Marshal(record)
	if err != nil {
		r.abort(fmt.Errorf("encode a history record: %w", err))
	}
	return append(line, '\n')
}
