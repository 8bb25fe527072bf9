package client

import (
	"context"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// maxAgentImportCount keeps a response below the 4 MiB that gRPC clients accept by default, unless its keys have large owner sets.
const maxAgentImportCount = 4096

// ImportKeys implements dilmunv1connect.AgentServiceHandler.
func (a *Agent) ImportKeys(ctx context.Context, message *dilmunv1.ImportKeysRequest) (*dilmunv1.ImportKeysResponse, error) {
	inputs := message.GetInputs()
	if len(inputs) == 0 || len(inputs) > maxAgentImportCount {
		return nil, apierror.New(apierror.InvalidArgument, "inputs has %d elements, expected 1 to %d", len(inputs), maxAgentImportCount).WithOutcome(apierror.OutcomeRejected)
	}
	ticket, err := a.client.admitImport(len(inputs))
	if err != nil {
		return nil, err
	}
	defer ticket.release(ctx)
	imports := make([]*Import, len(inputs))
	for index, input := range inputs {
		if imports[index], err = decodeImport(input); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "inputs[%d]: %s", index, apiwire.DecodeError(err).Message).WithOutcome(apierror.OutcomeRejected)
		}
		defer imports[index].Erase()
	}
	results, err := a.client.importAdmitted(ctx, ticket, imports, ImportOptions{})
	if err != nil {
		return nil, err
	}
	response := &dilmunv1.ImportKeysResponse{}
	for _, result := range results {
		failure := apiwire.EncodeSignResult(nil, result.Err)
		encoded := &dilmunv1.ImportResult{Error: failure.GetError(), ErrorMessage: failure.GetErrorMessage()}
		if result.Key != nil {
			encoded.Key = encodeKeys(*result.Key)[0]
			encoded.Key.LacksOrigin = result.Key.LacksOrigin
		}
		response.Results = append(response.Results, encoded)
	}
	return response, nil
}

func decodeImport(input *dilmunv1.ImportInput) (*Import, error) {
	if input.Owner != nil && len(input.Owner) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "owner is empty; give it a value, or omit it")
	}
	scheme, _ := ParseScheme(input.GetScheme()) // ParseImport reports an unknown one, and does not quote it.
	return ParseImport(ImportInput{
		Scheme: scheme, PrivateKey: input.GetPrivateKey(), Path: input.GetPath(), Passphrase: input.GetPassphrase(), ChainCode: input.GetChainCode(),
		Label: input.GetLabel(), Namespace: input.GetNamespace(), Owner: input.GetOwner(), OwnerType: OwnerType(input.GetOwnerType()),
	})
}
