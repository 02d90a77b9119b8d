package standby

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

const maxReplyBytes = 4 << 10

// Peer is the store's other gateway.
type Peer struct {
	// URL is that of its GET /v1/role.
	URL, POSToken string
	Client        *http.Client
}

// FetchState asks the peer for its state.
func (p Peer) FetchState(ctx context.Context) (*State, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.POSToken)
	response, err := p.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %s; expected this store's other gateway", p.URL, response.Status)
	}
	state := &State{}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes)).Decode(state); err != nil {
		return nil, fmt.Errorf("GET %s: %w", p.URL, err)
	}
	return state, nil
}
