package importer

// The gateway keeps only the id of a reported rejection, so that id states what evidence corrects it: the receipt
// itself, the same stretch of the export, or the same rows. Values are hashed. A path or a time alone is no evidence.

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// The gateway stores ids in these formats, so a change needs a new prefix. earlierIDFormat is only read.
	gapIDFormat     = "import:%x:%x:%d:%d:%d:%d:%x:%x:%d:%x:%x"
	earlierIDFormat = "row:%x:%x:%d:%d:%d:%x"
	// unsentPrefix marks the pattern of a day that an import has yet to send. Its stretch spans all files.
	unsentPrefix = "unsent-"
)

// secondsMargin is how far the time of a row can be from that of its copy, since either export can lack seconds.
const secondsMargin = time.Minute - time.Second

// gapPattern describes the correction of a rejection. Each of its three parts suffices, and is zero if unknown.
type gapPattern struct {
	// A receipt has this lane and number, at unixTime or, if that is 0, on firstDay. Without lastDay, that is the date
	// that the file gives the receipt, and no business day.
	laneHash, numberHash uint32
	unixTime             int64
	margin               time.Duration
	// A file covers stretch, and a receipt has receiptHash as its hashIdentity or hashAmount. One of them can be zero.
	// A row without a number also needs a receipt at unixTime, if that is set.
	stretch
	receiptHash uint32
	// A file has the same rows.
	fingerprint uint64
	// pathHash is set only in an id of earlierIDFormat.
	pathHash uint32
}

// stretch is a part of an export. A file covers it if it has both marks, and count receipts on the two days.
type stretch struct {
	firstDay, lastDay   cell.Day
	firstMark, lastMark uint32
	count               int
}

// fingerprint sums the hashes of a file's rows: once without their receipt numbers, and once without their times.
// Only onlyTimes includes the rows whose fields may have shifted.
type fingerprint struct {
	withTimes, withNumbers, onlyTimes uint64
	hasShiftedRow                     bool
}

// selectHash returns the hash that a correction of the times or of the numbers leaves unchanged.
func (f fingerprint) selectHash(hasTime, hasNumber bool) uint64 {
	switch {
	case hasTime && hasNumber:
		return f.withTimes + f.withNumbers
	case hasTime && f.hasShiftedRow:
		return f.onlyTimes
	case hasTime:
		return f.withTimes
	}
	return f.withNumbers
}

func (f *fingerprint) addRecord(text []byte) {
	hash := xxh3.Hash(text)
	f.withTimes, f.withNumbers = f.withTimes+hash, f.withNumbers+hash
}

func hashField(value string) uint32 {
	if value == "" {
		return 0
	}
	return uint32(xxh3.HashString(value)) | 1
}

// markReceipt returns a hash of a receipt that does not depend on receipt_scope.
func markReceipt(number string, instant time.Time) uint32 {
	return uint32(xxh3.HashStringSeed(number, uint64(instant.Unix()/secondsPerMinute))) | 1
}

func hashIdentity(key receiptKey, instant time.Time) uint32 {
	return markReceipt(key.formatID(), instant)
}

func hashAmount(number string, netCents int64) uint32 {
	return hashField(fmt.Sprint(number, " ", netCents))
}

func (e *entry) getMark() uint32 { return markReceipt(parseID(e.id).number, e.time) }

// getLaneMark is getMark with the lane, if the id has one. Lanes with daily numbers often share a number and a minute.
func (e *entry) getLaneMark() uint32 { return (e.getMark() ^ hashField(parseID(e.id).lane)) | 1 }

func (e *entry) getDay() cell.Day { return e.source.getBusinessDay(e.time) }

// matchesTime reports whether e can have a row at unixTime.
func (p gapPattern) matchesTime(e *entry) bool {
	instant, margin := time.Unix(p.unixTime, 0), p.margin
	if !isWholeMinute(instant) && !isWholeMinute(e.time) { // Neither has lost its seconds.
		margin -= secondsMargin
	}
	start := e.time.Truncate(time.Second)
	return start.Sub(instant) <= margin && instant.Sub(e.time) <= e.duration+margin
}

func (p gapPattern) formatID() string {
	return fmt.Sprintf(gapIDFormat, p.laneHash, p.numberHash, p.unixTime, p.margin/time.Second, p.firstDay, p.lastDay,
		p.firstMark, p.lastMark, p.count, p.receiptHash, p.fingerprint)
}

// parseGapPattern also reads the ids that earlier releases reported for day: a row's pattern, or a receipt's own id.
func parseGapPattern(id string, day cell.Day) (p gapPattern) {
	if _, err := fmt.Sscanf(id, gapIDFormat, &p.laneHash, &p.numberHash, &p.unixTime, &p.margin, &p.firstDay,
		&p.lastDay, &p.firstMark, &p.lastMark, &p.count, &p.receiptHash, &p.fingerprint); err == nil {
		p.margin *= time.Second
		return p
	}
	if _, err := fmt.Sscanf(id, earlierIDFormat, &p.laneHash, &p.numberHash, &p.unixTime, &p.firstDay,
		&p.lastDay, &p.pathHash); err == nil {
		p.margin = secondsMargin
		return p
	}
	key := parseID(id)
	if date, hasDate := key.getDay(); key.timeOfDay == "" && (!hasDate || date == day) {
		return gapPattern{
			laneHash: hashField(key.lane), numberHash: hashField(key.number), stretch: stretch{firstDay: day, lastDay: day},
		}
	}
	return gapPattern{}
}

// fileLayout indexes the valid receipts of a file by business day.
type fileLayout struct {
	// entries is in the order of the file's lines.
	entries []*entry
	marks   map[cell.Day]map[uint32]bool
	// laneMarks is built by the first call of covers.
	laneMarks map[uint32]bool
	// bounds holds the first and the last entry of each day.
	bounds map[cell.Day][2]*entry
	// isInOrder is set if the days ascend or descend.
	isInOrder bool
}

func newFileLayout(entries []*entry) *fileLayout {
	l := &fileLayout{entries: entries, marks: map[cell.Day]map[uint32]bool{}, bounds: map[cell.Day][2]*entry{}}
	days := make([]cell.Day, len(entries))
	for index, e := range entries {
		day := e.getDay()
		if l.marks[day] == nil {
			l.marks[day] = map[uint32]bool{}
		}
		days[index], l.marks[day][e.getMark()], l.bounds[day] = day, true, [2]*entry{cmp.Or(l.bounds[day][0], e), e}
	}
	l.isInOrder = slices.IsSorted(days) || slices.IsSortedFunc(days, func(a, b cell.Day) int { return cmp.Compare(b, a) })
	return l
}

func (l *fileLayout) countReceipts(firstDay, lastDay cell.Day) int {
	if firstDay == lastDay {
		return len(l.marks[firstDay])
	}
	return len(l.marks[firstDay]) + len(l.marks[lastDay])
}

// findOuterDay returns the day beyond the receipts' days, for lines that start before or end after all receipts.
func (l *fileLayout) findOuterDay(firstLine, lastLine int) (cell.Day, bool) {
	first, last := l.entries[0], l.entries[len(l.entries)-1]
	step := cell.Day(1)
	if last.time.Before(first.time) {
		step = -1
	}
	if firstLine < first.fileLines[0] {
		return first.getDay() - step, true
	}
	return last.getDay() + step, lastLine > last.fileLines[0]
}

// findStretch returns the stretch between the receipts around two lines. At an end of the file it is the nearest day.
// A shorter export has that day too, so a row that hasTime, and is thus no note, needs a further receipt there. So do
// rows at distinct lines.
func (l *fileLayout) findStretch(firstLine, lastLine int, hasTime bool) stretch {
	if len(l.entries) == 0 {
		return stretch{}
	}
	compareLine := func(e *entry, line int) int { return e.fileLines[0] - line }
	first, _ := slices.BinarySearchFunc(l.entries, firstLine, compareLine)
	next, _ := slices.BinarySearchFunc(l.entries, lastLine, compareLine)
	ends := [2]*entry{l.entries[max(first-1, 0)], l.entries[min(next, len(l.entries)-1)]}
	days := [2]cell.Day{ends[0].getDay(), ends[1].getDay()}
	count := l.countReceipts(days[0], days[1])
	if hasTime && (ends[0] == ends[1] || firstLine != lastLine) {
		count++
	}
	if ends[0] == ends[1] {
		ends = l.bounds[days[0]]
	}
	return stretch{min(days[0], days[1]), max(days[0], days[1]), ends[0].getLaneMark(), ends[1].getLaneMark(), count}
}

// newDayStretch returns the stretch of a day whose receipts have marks, which must not be empty.
func newDayStretch(day cell.Day, marks map[uint32]bool) stretch {
	listed := slices.Collect(maps.Keys(marks))
	return stretch{day, day, slices.Min(listed), slices.Max(listed), len(listed)}
}

// covers also accepts marks without a lane, as in the stretch of a whole day and in those of earlier releases.
func (l *fileLayout) covers(s stretch) bool {
	if l.laneMarks == nil {
		l.laneMarks = map[uint32]bool{}
		for _, e := range l.entries {
			l.laneMarks[e.getLaneMark()] = true
		}
	}
	hasMark := func(mark uint32) bool {
		return l.laneMarks[mark] || l.marks[s.firstDay][mark] || l.marks[s.lastDay][mark]
	}
	return hasMark(s.firstMark) && hasMark(s.lastMark) && l.countReceipts(s.firstDay, s.lastDay) >= s.count
}

// correctionIndex finds the earlier rejections that an import corrects. It may name one that the import repeats, since
// the import has reported that again.
type correctionIndex struct {
	byNumber      map[uint32][]*entry
	receiptHashes map[uint32]bool
	// newByPath holds the entries that this import has recorded, by the hash of their file's absolute path.
	newByPath    map[uint32][]*entry
	fingerprints map[uint64]bool
	fileLayouts  []*fileLayout
	importLayout *fileLayout
}

// newCorrectionIndex indexes the files of an import, and the entries of it that the gateway has or that are empty.
// newEntries holds those that the gateway did not have before.
func newCorrectionIndex(sources []*source, entries, newEntries []*entry) *correctionIndex {
	index := &correctionIndex{
		byNumber: map[uint32][]*entry{}, receiptHashes: map[uint32]bool{}, newByPath: map[uint32][]*entry{},
		fingerprints: map[uint64]bool{}, importLayout: newFileLayout(entries),
	}
	for _, e := range entries {
		key := parseID(e.id)
		index.byNumber[hashField(key.number)] = append(index.byNumber[hashField(key.number)], e)
		index.receiptHashes[hashIdentity(key, e.time)], index.receiptHashes[hashAmount(key.number, e.netCents)] = true, true
	}
	for _, s := range sources {
		path, _ := filepath.Abs(s.path) // Without it, the earlier release's rows stay gaps.
		index.newByPath[hashField(path)] = selectEntries(newEntries, func(e *entry) bool { return e.source == s })
		index.fileLayouts = append(index.fileLayouts, newFileLayout(s.entries))
		for _, hash := range []uint64{s.fingerprint.withTimes, s.fingerprint.withNumbers, s.fingerprint.onlyTimes,
			s.fingerprint.selectHash(true, true)} {
			index.fingerprints[hash] = hash != 0
		}
	}
	return index
}

// listDailyIDs returns the ids of the daily reports that the files correct on day, for a caller that cannot list ids.
func (c *correctionIndex) listDailyIDs(day cell.Day) (ids []string) {
	for _, l := range c.fileLayouts {
		if l.marks[day] != nil {
			ids = append(ids, gapPattern{stretch: newDayStretch(day, l.marks[day])}.formatID())
		}
	}
	return ids
}

// isCorrected reports whether the import has the evidence that the report with id, for day, asks for.
func (c *correctionIndex) isCorrected(id string, day cell.Day) bool {
	if unsentID, isUnsent := strings.CutPrefix(id, unsentPrefix); isUnsent {
		return c.importLayout.covers(parseGapPattern(unsentID, day).stretch)
	}
	p := parseGapPattern(id, day)
	isReceipt := func(e *entry) bool {
		key, instant := parseID(e.id), time.Unix(p.unixTime, 0)
		switch {
		case key.lane != "" && p.laneHash != 0 && hashField(key.lane) != p.laneHash, e.isCancelledBefore(instant):
			return false
		case p.unixTime == 0 && p.lastDay == 0:
			date, hasDate := key.getDay()
			return date == p.firstDay || !hasDate && (cell.GetDay(e.time) == p.firstDay || e.getDay() == p.firstDay)
		case p.unixTime == 0:
			return p.firstDay == p.lastDay && e.getDay() == p.firstDay
		}
		return p.matchesTime(e)
	}
	// The earlier release reported no neighbors, so its file must add a receipt with the row's readable fields.
	isEarlierRow := func(e *entry) bool {
		if p.unixTime != 0 {
			return p.numberHash == 0 && isReceipt(e)
		}
		return hashField(parseID(e.id).number) == p.numberHash &&
			(p.lastDay == 0 || p.firstDay <= e.getDay() && e.getDay() <= p.lastDay)
	}
	isCovered := slices.ContainsFunc(c.fileLayouts, func(l *fileLayout) bool { return l.covers(p.stretch) })
	if p.unixTime != 0 && p.numberHash == 0 {
		isCovered = isCovered && slices.ContainsFunc(c.importLayout.entries, p.matchesTime)
	}
	if p.receiptHash != 0 {
		isCovered = c.receiptHashes[p.receiptHash] && (isCovered || p.count == 0)
	}
	return slices.ContainsFunc(c.byNumber[hashField(parseID(id).number)], func(e *entry) bool { return e.id == id }) ||
		slices.ContainsFunc(c.byNumber[p.numberHash], isReceipt) || c.fingerprints[p.fingerprint] || isCovered ||
		slices.ContainsFunc(c.newByPath[p.pathHash], isEarlierRow)
}
