package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxBackupRequestBytes fits the manifests of 16 stores with 10 years each.
	maxBackupRequestBytes = 1 << 20
	// maxBackupResponseBytes is the size after which a response takes no further delta.
	maxBackupResponseBytes = 8 << 20
)

var errBackupRevision = errors.New("the backup has another chain revision")

// serveBackupRead answers one request of storesum backup.
func (h *handler) serveBackupRead(e *exchange) error {
	const decodedSizeFactor = 64
	body, err := e.readBody(maxBackupRequestBytes, decodedSizeFactor)
	if err != nil {
		return err
	}
	request := &wire.BackupRequest{}
	if len(body) == 0 || body[0] != wire.BackupFormatByte || proto.Unmarshal(body[1:], request) != nil {
		return httpapi.NewInvalidError("the body is not a request of this release's storesum backup")
	}
	response, err := h.readForBackup(e.request.Context(), request)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	e.writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = e.writer.Write(response) // A write fails only if the client has disconnected.
	return nil
}

// readForBackup returns the encoded wire.BackupResponse.
func (h *handler) readForBackup(ctx context.Context, request *wire.BackupRequest) (encoded []byte, err error) {
	node := h.Node
	response, catalog := &wire.BackupResponse{}, node.GetCatalog()
	switch {
	case request.ChainRevision != catalog.Revision:
		err = errBackupRevision
	case len(request.Shards) > 0:
		err = addVersions(ctx, node, request, response)
	case request.ReadsUserData:
		response.UserData = h.StoreLists.Table.ReadForBackup()
	default:
		response.Deltas, err = readVisibleDeltas(node, catalog, request.Fetches)
	}
	if err != nil {
		return nil, err
	}
	// A newer revision may have moved a shard away and emptied it after the barrier.
	if node.GetCatalog() != catalog {
		return nil, errBackupRevision
	}
	return proto.Marshal(response)
}

func addVersions(ctx context.Context, node Node, request *wire.BackupRequest, output *wire.BackupResponse) error {
	barrier, err := node.AwaitPublishedStates(ctx, node.GetCatalog().Placement.Number, request.Shards)
	if err != nil {
		return err
	}
	output.RestoredEpochs, output.UnavailableStores = barrier.Restored, barrier.Unavailable
	output.Versions, output.Conflicts = map[uint32]*wire.ShardVersions{}, map[uint32]*wire.Conflict{}
	for _, shard := range request.Shards {
		snapshot := node.GetSnapshot(shard)
		for index, code := range snapshot.GetStoreCodes() {
			if snapshot.IsDamaged(index) {
				output.UnavailableStores = append(output.UnavailableStores, code)
			}
			if days, hasConflict := barrier.Conflicts[code]; hasConflict {
				number := snapshot.GetSummary(index).GetAdoptedConflict().GetNumber() + 1
				output.Conflicts[code] = &wire.Conflict{Number: number, First: int32(days.First), Last: int32(days.Last)}
			}
		}
		output.Versions[shard] = &wire.ShardVersions{Versions: snapshot.GetVersions()}
	}
	return nil
}

func readVisibleDeltas(node Node, catalog *chain.Catalog, fetches []*wire.BackupFetch) ([]*wire.Delta, error) {
	var deltas []*wire.Delta
	for byteCount := 0; len(fetches) > 0 && byteCount < maxBackupResponseBytes; fetches = fetches[1:] {
		store := catalog.GetStore(fetches[0].Store)
		if store == nil {
			return nil, fmt.Errorf("the catalog has no store with code %d", fetches[0].Store)
		}
		delta, err := node.ReadDelta(store.Code, fetches[0].FromVersion, fetches[0].Manifest)
		if err != nil {
			return nil, err
		}
		if delta.Summary != nil {
			deltas, byteCount = append(deltas, delta), byteCount+proto.Size(delta)
		}
	}
	return deltas, nil
}

func (h *handler) recordBackup(writer http.ResponseWriter, _ *http.Request) error {
	if err := h.Fleet.RecordBackup(); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
