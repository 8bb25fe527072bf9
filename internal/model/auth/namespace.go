package auth

import (
	"cmp"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// GetNamespace returns Namespace as a key's record has it, where the default one is empty.
func (r *Request) GetNamespace() string {
	if r.Namespace == topology.DefaultNamespace {
		return ""
	}
	return r.Namespace
}

// AppendNamespace adds the namespace to the parts of a digest. The default one adds nothing, so the digests of earlier releases hold.
func (r *Request) AppendNamespace(parts ...any) []any {
	if namespace := r.GetNamespace(); namespace != "" {
		return append(parts, namespace)
	}
	return parts
}

func (r *Request) validateNamespace() error {
	if r.Namespace == "" {
		return nil
	} else if err := topology.ValidateNamespace(r.Namespace); err != nil {
		return newInvalidArgument("%v", err)
	}
	return nil
}

// checkScope is the part of CheckRole that concerns namespaces.
func (r *Request) checkScope(credential *topology.Credential) error {
	switch {
	// The status names keys of any namespace.
	case r.Operation.IsForNode() && len(credential.Namespaces) > 0:
		return apierror.New(apierror.PermissionDenied, "%v concerns all keys, but credential %q has only %s", r.Operation, credential.ID, credential.DescribeScope())
	case (r.Operation == CreateKey || r.Namespace != "") && !credential.CoversNamespace(r.Namespace):
		return apierror.New(apierror.PermissionDenied,
			"namespace is %q, but credential %q has only %s", cmp.Or(r.Namespace, topology.DefaultNamespace), credential.ID, credential.DescribeScope())
	}
	return nil
}

// CheckNamespace checks that the request's credential covers the namespace in a key's record. It precedes every answer that depends on that record.
func (r *Request) CheckNamespace(t *topology.Topology, namespace string) error {
	credential, err := r.FindCredential(t)
	if err == nil && !credential.CoversNamespace(namespace) {
		return apierror.New(apierror.PermissionDenied, "the key is outside %s of credential %q", credential.DescribeScope(), credential.ID)
	}
	return err
}
