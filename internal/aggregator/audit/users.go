package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/storesum/storesum/internal/refusal"
)

// User is a user of the identity provider, with the fields of a Record.
type User struct{ Token, Subject string }

// ListUsers returns the users of the log in directory, except those whose every request was forbidden. It skips
// partial lines. With an error, it returns the users that it could read.
func ListUsers(ctx context.Context, directory string) (map[User]bool, error) {
	users, files := map[User]bool{}, os.DirFS(directory)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return users, nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), fileStem) && strings.HasSuffix(entry.Name(), ".jsonl") {
			err = errors.Join(err, readUsers(ctx, files, entry.Name(), users))
		}
	}
	return users, err
}

func readUsers(ctx context.Context, files fs.FS, name string, users map[User]bool) error {
	file, err := files.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxFileMebibytes<<20)
	for ctx.Err() == nil && scanner.Scan() {
		var record struct {
			User
			Outcome refusal.Code
		}
		if bytes.Contains(scanner.Bytes(), []byte(`"subject"`)) && json.Unmarshal(scanner.Bytes(), &record) == nil &&
			record.Subject != "" && record.Outcome != refusal.Forbidden {
			users[record.User] = true
		}
	}
	return scanner.Err()
}
