package wire

import (
	"encoding/binary"
	"reflect"
	"slices"
	"sync"
	"unsafe"
)

// fixedField is the memory of an integer, a flag, or adjacent bytes, which have the kind reflect.Uint8.
type fixedField struct {
	kind         reflect.Kind
	offset, size uintptr
}

// fixedLayout lists the fields of a type in order. Package binary would reflect on each byte of each value.
type fixedLayout struct {
	fields []fixedField
	size   int
}

// fixedLayouts maps a reflect.Type to its *fixedLayout.
var fixedLayouts sync.Map

func getFixedLayout(valueType reflect.Type) *fixedLayout {
	layout, isKnown := fixedLayouts.Load(valueType)
	if !isKnown {
		built := &fixedLayout{}
		built.addFields(valueType, 0)
		layout, _ = fixedLayouts.LoadOrStore(valueType, built)
	}
	return layout.(*fixedLayout)
}

func (l *fixedLayout) addFields(valueType reflect.Type, offset uintptr) {
	switch kind := valueType.Kind(); kind {
	case reflect.Struct:
		for field := range valueType.Fields() {
			l.addFields(field.Type, offset+field.Offset)
		}
	case reflect.Array:
		for i := range uintptr(valueType.Len()) {
			l.addFields(valueType.Elem(), offset+i*valueType.Elem().Size())
		}
	case reflect.Uint8, reflect.Bool, reflect.Uint16, reflect.Uint64:
		l.size += int(valueType.Size())
		if last := len(l.fields) - 1; last >= 0 && kind == reflect.Uint8 && l.fields[last].kind == kind && l.fields[last].offset+l.fields[last].size == offset {
			l.fields[last].size++
		} else {
			l.fields = append(l.fields, fixedField{kind, offset, valueType.Size()})
		}
	default:
		panic("wire: type " + valueType.String() + " has no fixed encoding")
	}
}

func getMemory[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// AppendFixed encodes a struct of arrays, flags and unsigned integers of 8, 16 or 64 bits, in the order of its fields.
func AppendFixed[T any](data []byte, value *T) []byte {
	layout := getFixedLayout(reflect.TypeFor[T]())
	data = slices.Grow(data, layout.size)
	for _, field := range layout.fields {
		switch memory := getMemory(value)[field.offset:][:field.size]; field.kind {
		case reflect.Uint16:
			data = binary.BigEndian.AppendUint16(data, binary.NativeEndian.Uint16(memory))
		case reflect.Uint64:
			data = binary.BigEndian.AppendUint64(data, binary.NativeEndian.Uint64(memory))
		default:
			data = append(data, memory...)
		}
	}
	return data
}

// DecodeFixed is the inverse of AppendFixed. It leaves target unchanged and returns false if data has the wrong length.
func DecodeFixed[T any](data []byte, target *T) bool {
	layout := getFixedLayout(reflect.TypeFor[T]())
	if len(data) != layout.size {
		return false
	}
	for _, field := range layout.fields {
		switch memory := getMemory(target)[field.offset:][:field.size]; field.kind {
		case reflect.Uint16:
			binary.NativeEndian.PutUint16(memory, binary.BigEndian.Uint16(data))
		case reflect.Uint64:
			binary.NativeEndian.PutUint64(memory, binary.BigEndian.Uint64(data))
		case reflect.Bool:
			memory[0] = min(data[0], 1)
		default:
			copy(memory, data)
		}
		data = data[field.size:]
	}
	return true
}
