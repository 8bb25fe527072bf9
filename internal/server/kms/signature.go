package kms

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"gopkg.in/ini.v1"
)

const (
	// maxClockSkew is the limit of AWS.
	maxClockSkew = 5 * time.Minute
	timeLayout   = "20060102T150405Z"
)

var (
	authorizationPattern = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=([^/]+)/\d{8}/([\w-]{1,64})/([^/]+)/aws4_request, ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})$`)
	spacesPattern        = regexp.MustCompile(`[ \t]+`)
	requiredHeaders      = []string{"host", "x-amz-date", "x-amz-target"}
)

// Credentials holds the secret access keys by their IDs.
type Credentials map[string]string

// ParseCredentials returns the keys of all profiles in an AWS shared credentials file. No error quotes the file.
func ParseCredentials(text []byte) (Credentials, error) {
	file, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, SpaceBeforeInlineComment: true, IgnoreContinuation: true}, text)
	if err != nil {
		return nil, errors.New("expected an AWS shared credentials file, with lines [PROFILE] and NAME = VALUE")
	}
	secrets := Credentials{}
	for _, profile := range file.Sections() {
		switch id, secret := profile.Key("aws_access_key_id").Value(), profile.Key("aws_secret_access_key").Value(); {
		case id == "" && secret == "":
		case id == "" || secret == "":
			return nil, fmt.Errorf("profile %q needs both aws_access_key_id and aws_secret_access_key", profile.Name())
		case secrets[id] != "" && secrets[id] != secret:
			return nil, fmt.Errorf("profile %q has the aws_access_key_id of another, with another secret", profile.Name())
		default:
			secrets[id] = secret
		}
	}
	if len(secrets) == 0 {
		return nil, errors.New("no profile has aws_access_key_id and aws_secret_access_key")
	}
	return secrets, nil
}

// headerNames implements v4.SignedHeaderRules.
type headerNames []string

func (n headerNames) IsSigned(name string) bool { return slices.Contains(n, name) }

// verifyRequest checks Signature Version 4 by signing the request again, and returns the region in its scope.
func (c Credentials) verifyRequest(request *http.Request, body []byte, now time.Time) (region string, failure *exception) {
	header := request.Header.Get("Authorization")
	fields := authorizationPattern.FindStringSubmatch(header)
	signingTime, timeErr := time.Parse(timeLayout, request.Header.Get("X-Amz-Date"))
	switch {
	case header == "":
		return "", newException("MissingAuthenticationTokenException", "the request has no Authorization header")
	case fields == nil || timeErr != nil:
		return "", newException("IncompleteSignatureException", "the headers Authorization and X-Amz-Date are not those of AWS4-HMAC-SHA256")
	}
	id, region, service, signedHeaders, signature := fields[1], fields[2], fields[3], headerNames(strings.Split(fields[4], ";")), fields[5]
	switch {
	case slices.ContainsFunc(requiredHeaders, func(name string) bool { return !signedHeaders.IsSigned(name) }):
		return "", newException("IncompleteSignatureException", "SignedHeaders must include %v", requiredHeaders)
	case c[id] == "":
		return "", newException("UnrecognizedClientException", "the access key ID is not in the agent's --kms-credentials")
	case service != "kms":
		return "", newException("InvalidSignatureException", "Credential should be scoped to correct service: 'kms'")
	// The SDKs correct their clock after a message that starts like this.
	case now.Sub(signingTime).Abs() > maxClockSkew:
		return "", newException("InvalidSignatureException", "Signature expired: %s is more than %v from the agent's clock %s", signingTime.Format(timeLayout), maxClockSkew, now.UTC().Format(timeLayout))
	}
	expected, bodyHash := request.Clone(request.Context()), sha256.Sum256(body)
	// The canonical request has one space for each sequence of them, but the library only trims a value.
	for _, values := range expected.Header {
		for i, value := range values {
			values[i] = spacesPattern.ReplaceAllString(value, " ")
		}
	}
	err := sigv4.New(func(options *v4.SignerOptions) { options.HeaderRules = signedHeaders }).SignRequest(&sigv4.SignRequestInput{
		Request: expected, PayloadHash: bodyHash[:], Credentials: credentials.Credentials{AccessKeyID: id, SecretAccessKey: c[id]}, Service: service, Region: region, Time: signingTime,
	})
	_, expectedSignature, _ := strings.CutLast(expected.Header.Get("Authorization"), "Signature=")
	if err != nil || subtle.ConstantTimeCompare([]byte(signature), []byte(expectedSignature)) != 1 {
		return "", newException("InvalidSignatureException", "the request's signature does not match; check the secret access key")
	}
	return region, nil
}
