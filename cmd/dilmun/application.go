package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// application holds the flags that every command accepts.
type application struct {
	Profile string `env:"DILMUN_PROFILE" placeholder:"FILE" help:"The profile that locates the cluster and holds the credential."`
	JSON    bool   `name:"json" help:"Print one JSON object per line."`
}

var errNoProfile = errors.New("no profile is set; pass --profile FILE or set DILMUN_PROFILE (`dilmun cluster up --dir D` writes D/profile.json)")

// getProfileDirectory returns the directory of the profile. For the operator's
// own profile, that is the operator directory.
func (a *application) getProfileDirectory() (string, error) {
	if a.Profile == "" {
		return "", errNoProfile
	}
	if info, err := os.Stat(a.Profile); err == nil && info.IsDir() {
		return "", fmt.Errorf("the profile %s is a directory, expected a file such as %s", a.Profile, filepath.Join(a.Profile, "profile.json"))
	}
	return filepath.Dir(a.Profile), nil
}

// openClient returns a client for the profile's cluster. The caller closes it.
func (a *application) openClient(ctx context.Context) (*client.Client, error) {
	return a.openClientWith(ctx, client.Options{})
}

func (a *application) openClientWith(ctx context.Context, options client.Options) (*client.Client, error) {
	profile, err := a.loadProfile()
	if err != nil {
		return nil, err
	}
	return client.New(ctx, profile, options)
}

func (a *application) loadProfile() (*client.Profile, error) {
	if _, err := a.getProfileDirectory(); err != nil {
		return nil, err
	}
	profile, err := client.LoadProfile(a.Profile)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; check --profile or DILMUN_PROFILE (`dilmun cluster up`, `fleet enroll` and `credential add` write profiles)", err)
	}
	return profile, err
}

// reduceCollections makes garbage collections rare, unless GOGC is set. A client's heap is
// so small that by default a few large requests start one, which delays the others.
func reduceCollections() {
	const gcPercent = 400
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// openLocalCluster returns the local cluster that wrote the profile, or localcluster.ErrNotFound.
func (a *application) openLocalCluster() (*localcluster.Cluster, error) {
	directory, err := a.getProfileDirectory()
	if err != nil {
		return nil, err
	}
	return localcluster.Open(directory, "")
}

// printResult prints value as JSON with --json, and otherwise the formatted text. Both end a line.
func (a *application) printResult(value any, format string, args ...any) error {
	if a.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	_, err := fmt.Println(strings.TrimSuffix(fmt.Sprintf(format, args...), "\n"))
	return err
}

// newProgressBar returns a bar on standard error, which is visible only on a terminal.
func (a *application) newProgressBar(total int, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(),
		progressbar.OptionShowIts(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
}

// object is a JSON result that needs no type of its own.
type object = map[string]any

// hexBytes is hex in flags and in output. A flag may start with 0x.
type hexBytes []byte

func (b hexBytes) String() string { return hex.EncodeToString(b) }

// MarshalText implements encoding.TextMarshaler.
func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler. The result is never nil.
func (b *hexBytes) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(string(text))), "0x"))
	if err != nil {
		return fmt.Errorf("expected an even number of hex digits: %w", err)
	}
	*b = append(hexBytes{}, decoded...)
	return nil
}

// remedies complement the service's messages with the commands that help.
var remedies = map[client.Code]string{
	client.CodeUnauthenticated:  "Check credential_id and credential_key_file in the profile against `dilmun credential list`.",
	client.CodePermissionDenied: "`dilmun credential list` shows the roles and namespaces. A key with an owner needs --owner-key.",
	client.CodeKeyNotFound:      "Check that the profile is of the cluster that created the key; `dilmun key list` shows its keys.",
	client.CodeKeyDisabled:      "`dilmun key enable` enables it, after `dilmun key cancel-deletion` if a deletion is pending.",
	client.CodeNoCapacity:       "Generating spare keys needs all 7 members of a group that is not full; `dilmun status` shows which are missing.",
	client.CodeNoQuorum:         "`dilmun status` shows which nodes are missing.",
	client.CodeUnavailable:      "`dilmun status` shows which nodes are missing.",
	client.CodeOverloaded:       "Retry later, or at a lower rate.",
	client.CodeRateLimited:      "Retry at a lower rate; `dilmun credential list` shows the limit.",
}

func describeError(err error) string {
	hasRemedy := strings.Contains(err.Error(), "dilmun status") || strings.Contains(err.Error(), "`dilmun fleet ")
	if remedy, ok := remedies[client.GetErrorCode(err)]; ok && !hasRemedy {
		return err.Error() + "\n" + remedy
	}
	return err.Error()
}
