package apiserver

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
)

// BuildHandlerOptions returns the options of a handler whose requests have at most maxSize bytes.
// Keys and signatures do not compress, and a decompressor is attack surface.
func BuildHandlerOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxSize), connect.WithCompression("gzip", nil, nil), withStrictDecoding())
}

// withStrictDecoding refuses a request with an unknown field, which Connect
// would ignore: a misspelled owner would then create a key without one.
func withStrictDecoding() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				if err := findUnknownField(request.Any().(proto.Message).ProtoReflect()); err != nil {
					return nil, apiwire.EncodeError(err)
				}
				return next(ctx, request)
			}
		})),
	)
}

// strictJSONCodec implements connect.Codec. Its value is its name in a content type.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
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
