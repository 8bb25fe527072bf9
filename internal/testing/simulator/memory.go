package simulator

import "reflect"

// memoryAddress includes the type, because a struct and its first field have one address.
type memoryAddress struct {
	pointer     uintptr
	pointerType reflect.Type
}

// visitMemory calls visit for each value that is reachable from value, unless visit has returned true for one
// that contains it. It does not enter functions, or this package's types, through which a node reaches the others.
func visitMemory(value reflect.Value, visit func(reflect.Value) bool, seen map[memoryAddress]bool) {
	if !value.IsValid() || value.Type().PkgPath() == reflect.TypeFor[Node]().PkgPath() || visit(value) {
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		if address := (memoryAddress{value.Pointer(), value.Type()}); !seen[address] {
			seen[address] = true
			visitMemory(value.Elem(), visit, seen)
		}
	case reflect.Interface:
		visitMemory(value.Elem(), visit, seen)
	case reflect.Struct:
		for i := range value.NumField() {
			visitMemory(value.Field(i), visit, seen)
		}
	case reflect.Array, reflect.Slice:
		for i := 0; i < value.Len() && value.Type().Elem().Kind() != reflect.Uint8; i++ {
			visitMemory(value.Index(i), visit, seen)
		}
	case reflect.Map:
		for entries := value.MapRange(); entries.Next(); {
			visitMemory(entries.Value(), visit, seen)
		}
	}
}

// readBytes copies a slice or array of bytes, even from an unexported field.
func readBytes(value reflect.Value) []byte {
	data := make([]byte, value.Len())
	for i := range data {
		data[i] = byte(value.Index(i).Uint())
	}
	return data
}
