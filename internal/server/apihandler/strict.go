package apihandler

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	decoded := message.(proto.Message)
	if err := protojson.Unmarshal(data, decoded); err != nil {
		// The decoder quotes the offending token, which can be a private key.
		return errors.New("invalid JSON message " + decodingErrorPattern.FindString(err.Error()))
	}
	// protojson accepts a few invalid numbers, such as 1e, on which findEmptyName would see no field.
	if !json.Valid(data) {
		return errors.New("invalid JSON message: syntax error")
	}
	return findEmptyName(decoded.ProtoReflect(), func() json.RawMessage { return data }, false)
}

// decodingErrorPattern matches the position and the cause in an error of protojson, and no value. A secret is longer than a field name.
var decodingErrorPattern = regexp.MustCompile(`unexpected EOF|\(line \d+:\d+\)(: (invalid value for \w+ field \w+|` +
	`(unknown|duplicate) field( "[\w -]{1,31}")?|unexpected (token|character)|invalid (value|character|escape code|UTF-8)))?`)

// findEmptyName refuses an empty or null namespace, and in or below any message that defines a key, such a label or owner and an empty request ID. The decoded
// message cannot tell those from an omitted field, and would select another tenant's keys, or give a key that cannot be found again or has no owner.
// getJSON returns the source of message, which is parsed again only if it lacks such a field.
func findEmptyName(message protoreflect.Message, getJSON func() json.RawMessage, isInDefinition bool) error {
	fields := message.Descriptor().Fields()
	isInDefinition = isInDefinition || fields.ByName("label") != nil && fields.ByName("owner") != nil
	getValues := decodeLazily[map[string]json.RawMessage](getJSON)
	for index := range fields.Len() {
		field := fields.Get(index)
		getValue := func() json.RawMessage {
			if value, isGiven := getValues()[field.JSONName()]; isGiven {
				return value
			}
			return getValues()[field.TextName()]
		}
		switch name := field.Name(); {
		case field.Message() == nil:
			isName := name == "namespace" || isInDefinition && (name == "label" || name == "owner")
			if !message.Has(field) && (isName && getValue() != nil || isInDefinition && name == "request_id" && string(getValue()) == `""`) {
				return fmt.Errorf("%s is empty; give it a value, or omit it", name)
			}
		case field.IsMap() || !message.Has(field):
		case field.IsList():
			list, getElements := message.Get(field).List(), decodeLazily[[]json.RawMessage](getValue)
			for i := range list.Len() {
				if err := findEmptyName(list.Get(i).Message(), func() json.RawMessage { return getElements()[i] }, isInDefinition); err != nil {
					return fmt.Errorf("%s[%d]: %w", name, i, err)
				}
			}
		default:
			if err := findEmptyName(message.Get(field).Message(), getValue, isInDefinition); err != nil {
				return err
			}
		}
	}
	return nil
}

// decodeLazily returns a function that decodes the result of getJSON at its first call. That JSON must be a valid Value.
func decodeLazily[Value any](getJSON func() json.RawMessage) func() Value {
	return sync.OnceValue(func() (value Value) {
		_ = json.Unmarshal(getJSON(), &value)
		return value
	})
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
