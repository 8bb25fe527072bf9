package apihandler

import (
	"context"
	"encoding/json"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// BuildHandlerOptions returns the options of a handler whose requests have at most maxSize bytes.
// Keys and signatures do not compress, and a decompressor is attack surface. A request with an unknown
// field is refused: Connect would ignore a misspelled owner, and so create a key without one.
func BuildHandlerOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxSize), connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(interceptCall)),
	)
}

// interceptCall refuses unknown fields, and gives the error of every method its status and detail.
func interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := findUnknownField(request.Any().(proto.Message).ProtoReflect()); err != nil {
			return nil, apiwire.EncodeError(err)
		}
		response, err := next(ctx, request)
		if err == nil {
			return response, nil
		} else if ctx.Err() != nil && apierror.GetCode(err) == apierror.Internal {
			return nil, ctx.Err()
		}
		return nil, apiwire.EncodeError(apiwire.DecodeError(err))
	}
}

// strictJSONCodec implements connect.Codec. Its value is its name in a content type.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(data []byte, message any) error {
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return err
	}
	if creation, isCreation := message.(*dilmunv1.CreateKeysRequest); isCreation {
		return findEmptyName(data, creation)
	}
	return nil
}

// findEmptyName refuses a creation whose JSON has an empty name or owner, or a null label, namespace or owner. The decoded
// creation cannot tell those from an omitted field, and would give a key that cannot be found again, or that has no owner.
func findEmptyName(data []byte, creation *dilmunv1.CreateKeysRequest) error {
	var fields, authorization map[string]json.RawMessage
	// data is a valid message, in which authorization is optional.
	_ = json.Unmarshal(data, &fields)
	_ = json.Unmarshal(fields["authorization"], &authorization)
	sizes := map[string]int{"label": len(creation.GetLabel()), "owner": len(creation.GetOwner()), "namespace": len(creation.GetNamespace())}
	for _, name := range []string{"label", "owner", "namespace", "requestId", "request_id"} {
		if fields[name] != nil && sizes[name] == 0 || string(authorization[name]) == `""` {
			return fmt.Errorf("%s is empty; give it a value, or omit it", name)
		}
	}
	return nil
}

// findUnknownField returns an error for the first unknown field in a decoded binary message, at any depth.
func findUnknownField(message protoreflect.Message) (err *apierror.Error) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, wireType, _ := protowire.ConsumeTag(unknown)
		return apierror.New(apierror.InvalidArgument, "%s has the unknown field %d with wire type %d; check the client's schema against the node's version",
			message.Descriptor().FullName(), number, wireType)
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := 0; i < value.List().Len() && err == nil; i++ {
				err = findUnknownField(value.List().Get(i).Message())
			}
		default:
			err = findUnknownField(value.Message())
		}
		return err == nil
	})
	return err
}
