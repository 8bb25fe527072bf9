package topology

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// DefaultNamespace is the name of the namespace of a key whose creation named none. A key's record has "" for it.
const DefaultNamespace = "default"

// UnknownNamespace is the FirstNamespace of a credential that may have had an authorization of which its operator directory has no record. It is no valid name.
const UnknownNamespace = "(unknown)"

var namespacePattern = regexp.MustCompile(`^[a-z0-9._-]{1,64}$`)

// ValidateNamespace checks the name of a namespace. It does not quote it.
func ValidateNamespace(name string) error {
	if !namespacePattern.MatchString(name) {
		// The error does not quote name, which may be a secret in the wrong field.
		cause := fmt.Sprintf("%d bytes", len(name))
		if index := strings.IndexFunc(name, func(character rune) bool { return !namespacePattern.MatchString(string(character)) }); index >= 0 {
			cause = fmt.Sprintf("a capital letter or another invalid character at position %d", index+1)
		}
		return fmt.Errorf("namespace has %s, expected 1 to 64 lower-case letters, digits, dots, hyphens and underscores", cause)
	}
	return nil
}

// CoversNamespace reports whether the credential may use the keys of a namespace. "" is the default one.
func (c *Credential) CoversNamespace(name string) bool {
	return len(c.Namespaces) == 0 || slices.Contains(c.Namespaces, cmp.Or(name, DefaultNamespace))
}

// GetOnlyNamespace returns "" unless the credential is limited to one namespace. The credential may be nil.
func (c *Credential) GetOnlyNamespace() string {
	if c == nil || len(c.Namespaces) != 1 {
		return ""
	}
	return c.Namespaces[0]
}

// DescribeScope names the keys that the credential covers.
func (c *Credential) DescribeScope() string {
	if len(c.Namespaces) == 0 {
		return "ALL keys"
	}
	return fmt.Sprintf("the namespaces %v", c.Namespaces)
}

func (c *Credential) validateNamespaces() error {
	isListed := make(map[string]bool, len(c.Namespaces))
	for _, name := range c.Namespaces {
		if err := ValidateNamespace(name); err != nil {
			return fmt.Errorf("credential %q, %q: %w", c.ID, name, err)
		} else if isListed[name] {
			return fmt.Errorf("credential %q has the namespace %q twice", c.ID, name)
		}
		isListed[name] = true
	}
	return nil
}

// ListApprovedCredentials includes those that single operators have revoked since the body was approved.
func (s *Signed) ListApprovedCredentials() []Credential {
	return slices.Concat(s.Credentials, s.revoked)
}
