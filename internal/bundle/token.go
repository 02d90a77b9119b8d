package bundle

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"os"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/pki/subject"
	"github.com/storesum/storesum/internal/wire"
)

const (
	tokenPrefix                 = "storesum-enrol."
	tokenFormat encoding.Format = "SSENROL\x01"
)

// ErrAuthorityOutdated means that the chain's root permits no issuer, so that no aggregator can sign a certificate.
var ErrAuthorityOutdated = errors.New("the chain's " + AuthorityFile + " predates enrolment and self-renewal; " +
	"run storesum cluster upgrade-authority first (see docs/operators/upgrading.md)")

// CreateEnrolmentTokens returns a new token for each of storeIDs. An aggregator verifies it by the authority's
// signature, so the catalog does not change.
func (d *Directory) CreateEnrolmentTokens(storeIDs []string, expiry time.Time) ([]string, error) {
	if !permitsIssuers(d.authority.Leaf) {
		return nil, ErrAuthorityOutdated
	}
	bundles, err := resolveNodes(d.Catalog, ListStores(storeIDs))
	if err != nil {
		return nil, err
	}
	var tokens []string
	var issued []pki.Identity
	for _, bundle := range bundles {
		origin, err := d.authority.IssueCredential(&x509.Certificate{
			Subject:   pkix.Name{CommonName: bundle.node.ID, OrganizationalUnit: []string{subject.TokenRole}},
			NotBefore: time.Now().Add(-pki.Backdating), NotAfter: expiry,
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		})
		if err != nil {
			return nil, err
		}
		token, err := d.encodeToken(bundle.store, origin)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
		issued = append(issued, describeIssued(bundle.node, origin))
	}
	return tokens, d.authority.recordIssued(issued)
}

func (d *Directory) encodeToken(store *chain.Store, origin *pki.Credential) (string, error) {
	path := d.GetBundlePath(pki.Node{ID: store.ID})
	if err := os.MkdirAll(path, directoryMode); err != nil {
		return "", err
	}
	posToken, adminToken, tokenErr := ensureStoreTokens(path)
	key, keyErr := origin.PrivateKey.(*ecdsa.PrivateKey).Bytes()
	aead, cipherErr := newTokenCipher(deriveTokenKey(d.OperatorToken, origin.Leaf.SerialNumber.Text(16)))
	if err := errors.Join(tokenErr, keyErr, cipherErr); err != nil {
		return "", err
	}
	token := &wire.EnrolmentToken{
		Authority: d.authority.Leaf.Raw, Certificate: origin.Leaf.Raw, Key: key, Addresses: map[string]string{},
		EncryptedTokens: aead.Seal(nil, nil, []byte(posToken+" "+adminToken), nil),
	}
	for _, id := range d.Catalog.Placement.Shards[store.Shard].ListMembers() {
		token.Addresses[id] = d.Catalog.GetAggregator(id).SyncAddress
	}
	encoded, err := proto.Marshal(token)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(tokenFormat.Encode(encoded)), err
}

// decodeToken ignores white space, which mail programs insert, and anything before the prefix, such as the store's id.
func decodeToken(text string) (*wire.EnrolmentToken, error) {
	_, text, hasPrefix := strings.Cut(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !hasPrefix || strings.Contains(text, tokenPrefix) {
		return nil, errors.New("expected one token that starts with " + tokenPrefix + ", from storesum cluster invite")
	}
	content, _ := base64.RawURLEncoding.DecodeString(strings.Trim(text, `"'`)) // A failure leaves a wrong checksum.
	encoded, err := tokenFormat.Decode("token", content)
	if errors.Is(err, encoding.ErrDamaged) {
		return nil, errors.New("it is truncated or altered (checksum mismatch); copy all of it again")
	}
	if err != nil {
		return nil, err
	}
	token := &wire.EnrolmentToken{}
	return token, proto.Unmarshal(encoded, token)
}

// deriveTokenKey returns the key of the bearer tokens inside an enrolment token. An aggregator releases it only to the
// one gateway that enrols, and never sees the ciphertext.
func deriveTokenKey(operatorToken, serial string) []byte {
	mac := hmac.New(sha256.New, []byte(operatorToken))
	mac.Write([]byte(tokenPrefix + serial))
	return mac.Sum(nil)
}

func newTokenCipher(key []byte) (cipher.AEAD, error) {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(blockCipher)
}
