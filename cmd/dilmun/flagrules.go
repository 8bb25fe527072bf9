package main

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// overridableCommands run local tests. They take the last value of a repeated flag, so that a script can override its defaults.
var overridableCommands = []string{"bench", "cluster", "demo"}

// checkRepeatedFlags refuses a second value for a flag that holds one, because the parser would drop the first.
// It allows a second --profile, which overrides that of an alias or a wrapper.
func checkRepeatedFlags(command *kong.Context) error {
	if name, _, _ := strings.Cut(command.Command(), " "); slices.Contains(overridableCommands, name) {
		return nil
	}
	seen := map[*kong.Flag]bool{}
	for _, element := range command.Path {
		flag := element.Flag
		if flag == nil || flag.IsBool() || element.Resolved || flag.Name == "profile" {
			continue
		}
		isText := reflect.PointerTo(flag.Target.Type()).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
		if seen[flag] && (isText || !flag.IsCumulative()) {
			return fmt.Errorf("--%s is given more than once, but takes one value", flag.Name)
		}
		seen[flag] = true
	}
	return nil
}

// listDecimalMappers replaces the parser's mappers of integers, which read a number with a leading 0 in octal.
func listDecimalMappers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("integer")
	if err != nil {
		return err
	}
	// The parser accepts the digit separator of Go, as in 1_000.
	text, bitCount := strings.ReplaceAll(token.String(), "_", ""), target.Type().Bits()
	if value, err := strconv.ParseInt(text, 10, bitCount); err == nil && target.CanInt() {
		target.SetInt(value)
	} else if value, err := strconv.ParseUint(text, 10, bitCount); err == nil && target.CanUint() {
		target.SetUint(value)
	} else {
		return fmt.Errorf("expected a decimal %v, but got %q", target.Kind(), token.String())
	}
	return nil
}
