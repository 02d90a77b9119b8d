package feed

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/cell"
)

const (
	copyHeader, copyTrailer = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00", "\xff\xff"
	// postgresEpoch is 2000-01-01, from which the binary format counts dates and times.
	postgresEpoch cell.Day = 10957
)

// copyEncoder writes the binary format of COPY. Unlike pgx.Conn.CopyFrom, it puts no value in an interface.
type copyEncoder struct {
	output                   *bufio.Writer
	row                      []byte
	columnCount, columnIndex int
}

// startField appends the length of a field, which is -1 for null.
func (e *copyEncoder) startField(length uint32) []byte {
	if e.columnIndex == 0 {
		_, _ = e.output.Write(e.row) // Flush reports a failure.
		e.row = binary.BigEndian.AppendUint16(e.row[:0], uint16(e.columnCount))
	}
	e.columnIndex++
	if e.columnIndex == e.columnCount {
		e.columnIndex = 0
	}
	return binary.BigEndian.AppendUint32(e.row, length)
}

func (e *copyEncoder) addNull() { e.row = e.startField(math.MaxUint32) }

func (e *copyEncoder) addBoolean(value bool) {
	e.row = append(e.startField(1), 0)
	if value {
		e.row[len(e.row)-1] = 1
	}
}

func (e *copyEncoder) addInteger(value int32) {
	e.row = binary.BigEndian.AppendUint32(e.startField(4), uint32(value))
}

func (e *copyEncoder) addBigint(value int64) {
	e.row = binary.BigEndian.AppendUint64(e.startField(8), uint64(value))
}

func (e *copyEncoder) addText(text string) { e.row = append(e.startField(uint32(len(text))), text...) }

func (e *copyEncoder) addDate(day cell.Day) { e.addInteger(int32(day - postgresEpoch)) }

func (e *copyEncoder) addTime(instant time.Time) {
	e.addBigint(instant.UnixMicro() - int64(postgresEpoch)*cell.SecondsPerDay*1e6)
}

// copyWriter is a rowWriter that can also write arrays.
type copyWriter struct {
	rowWriter
	encoder *copyEncoder
}

// copyRows adds to t the rows that write produces. The server inserts them meanwhile.
func copyRows(ctx context.Context, transaction pgx.Tx, t *table, write func(*copyWriter)) error {
	const bufferBytes = 64 << 10
	reader, writer := io.Pipe()
	var producer errgroup.Group
	producer.Go(func() error {
		encoder := &copyEncoder{bufio.NewWriterSize(writer, bufferBytes), []byte(copyHeader), len(t.columns), 0}
		rows := copyWriter{rowWriter{valueEncoder: encoder}, encoder}
		write(&rows)
		_, _ = encoder.output.Write(append(encoder.row, copyTrailer...))
		return writer.CloseWithError(cmp.Or(rows.err, encoder.output.Flush()))
	})
	_, err := transaction.Conn().PgConn().CopyFrom(ctx, reader, "COPY "+getPostgresName(t)+" FROM STDIN (FORMAT binary)")
	return cmp.Or(err, reader.Close(), producer.Wait())
}
