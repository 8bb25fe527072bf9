package ownership

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-webauthn/webauthn/protocol"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

var errMalformedAssertion = errors.New("a passkey's signature must be the JSON of an assertion response, with clientDataJSON, authenticatorData and signature in base64url")

// parseAssertion keeps the client data as the authenticator signed it.
func (rules Rules) parseAssertion(assertion []byte) (*protocol.ParsedCredentialAssertionData, error) {
	// The owner identifies the credential, so any ID satisfies the parser.
	response := protocol.CredentialAssertionResponse{}
	response.ID, response.RawID, response.Type = "AA", []byte{0}, string(protocol.PublicKeyCredentialType)
	var fields any = &response.AssertionResponse
	if !rules.HasStrictEncoding {
		// The outer field takes userHandle, which nothing signs or reads, and which some authenticators give as plain text.
		fields = &struct {
			*protocol.AuthenticatorAssertionResponse
			UserHandle json.RawMessage `json:"userHandle"`
		}{AuthenticatorAssertionResponse: &response.AssertionResponse}
	}
	if err := json.Unmarshal(assertion, fields); err != nil {
		return nil, err
	}
	clientData := response.AssertionResponse.ClientDataJSON
	if !rules.HasStrictEncoding {
		// The "UTF-8 decode" of section 7.2 removes a byte order mark.
		response.AssertionResponse.ClientDataJSON = bytes.TrimPrefix(clientData, []byte("\uFEFF"))
	}
	parsed, err := response.Parse()
	if err == nil {
		parsed.Raw.AssertionResponse.ClientDataJSON = clientData
	}
	return parsed, err
}

// verifyAssertion follows WebAuthn Level 3, section 7.2, with the statement's hash as the challenge. It ignores the
// signature counter: signers keep no state per signature, and synchronized passkeys report 0.
//
// The log applies this function, so a change of what the library accepts is a change of the log's format.
// testdata/verdicts.jsonl holds its verdicts in release 5de5922.
func (rules Rules) verifyAssertion(owner auth.Owner, statement, assertion []byte) error {
	publicKey, passkey, err := owner.SplitPasskey()
	if err != nil {
		return err
	}
	parsed, err := rules.parseAssertion(assertion)
	if err != nil {
		return errMalformedAssertion
	}
	// These are the steps of parsed.Verify, which would need the key in COSE's encoding, and parse it twice.
	challenge, relyingPartyHash := sha256.Sum256(statement), sha256.Sum256([]byte(passkey.RelyingPartyID))
	const allowCrossOrigin, requireVerification, requirePresence = false, true, true
	err = parsed.Response.CollectedClientData.Verify(base64.RawURLEncoding.EncodeToString(challenge[:]), protocol.AssertCeremony,
		[]string{passkey.Origin}, nil, nil, protocol.TopOriginExplicitVerificationMode, allowCrossOrigin)
	if err == nil {
		err = parsed.Response.AuthenticatorData.Verify(relyingPartyHash[:], nil, requireVerification, requirePresence)
	}
	if failure, ok := errors.AsType[*protocol.Error](err); ok {
		// DevInfo may quote the client's text.
		return fmt.Errorf("the passkey's assertion is invalid: %.200q", strings.Join(strings.Fields(failure.Details+" "+failure.DevInfo), " "))
	} else if err != nil {
		return err
	}
	if flags := parsed.Response.AuthenticatorData.Flags; flags.HasBackupState() && !flags.HasBackupEligible() && !rules.IgnoresBackupFlags {
		return errors.New("the passkey's assertion has the backup state flag (BS) without the backup eligibility flag (BE); use another authenticator")
	}
	raw := &parsed.Raw.AssertionResponse
	clientDataHash := sha256.Sum256(raw.ClientDataJSON)
	digest := sha256.Sum256(slices.Concat(raw.AuthenticatorData, clientDataHash[:]))
	if !publicKey.VerifyASN1(digest, raw.Signature) {
		return errors.New("the assertion signature is invalid: another passkey made it, or its data was changed")
	}
	return nil
}
