package bundle

import (
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/storesum/storesum/internal/pki"
)

// certificateSource rereads the certificate file when it changes, so that a renewal needs no restart.
type certificateSource struct {
	path  string
	roots *x509.CertPool

	mutex    sync.Mutex
	current  *pki.Credential
	fileInfo os.FileInfo // Of the file that current is from.
	// refusedInfo is of the last file that was refused. That one is read again, since a change of its owner or mode can
	// make it readable, but is logged once.
	refusedInfo os.FileInfo
}

func newCertificateSource(path string, roots *x509.CertPool) (*certificateSource, error) {
	fileInfo, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	current, err := pki.ReadCredential(path, roots)
	if err != nil {
		return nil, err
	}
	return &certificateSource{path: path, roots: roots, current: current, fileInfo: fileInfo}, nil
}

// getCurrent keeps the previous certificate while the file is missing, incomplete or another node's.
func (s *certificateSource) getCurrent() *pki.Credential {
	fileInfo, err := os.Stat(s.path)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || isUnchanged(fileInfo, s.fileInfo) {
		return s.current
	}
	next, err := pki.ReadCredential(s.path, s.roots)
	if err == nil && next.Identity.GetNode() != s.current.Identity.GetNode() {
		err = fmt.Errorf("it belongs to %s; expected %s", next.Identity.GetNode(), s.current.Identity.GetNode())
	}
	if err != nil {
		if !isUnchanged(fileInfo, s.refusedInfo) {
			slog.Warn("ignoring the changed certificate file", "path", s.path, "error", err)
		}
		s.refusedInfo = fileInfo
		return s.current
	}
	s.current, s.fileInfo = next, fileInfo
	return next
}

func isUnchanged(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}
