// Package erase removes the copies of secrets that a program cannot zero itself:
// those in registers, on the stack, and in the heap objects of the standard
// library's AES, ECDH and hashes.
//
// It needs GOEXPERIMENT=runtimesecret, which the release build sets, on Linux
// with amd64 or arm64. Any other build only calls the function.
package erase

// CallWithResult is Call for a function with results. They must hold secrets only by reference.
func CallWithResult[T any](operation func() (T, error)) (result T, err error) {
	Call(func() { result, err = operation() })
	return result, err
}
