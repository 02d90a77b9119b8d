package watch

// The reports of the totals files are kept by day, since tills move or overwrite those files, and another gateway needs
// the totals again.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/tilltotals"
)

// minReportAgeDays is how late a report may arrive under any correction window.
const minReportAgeDays = 7

// totalsFile has the rows of the last read, and those that the file had when it was last idle. A file that is being
// written can end inside a number, and a gateway accepts few changes of a day's totals.
type totalsFile struct {
	readRows, acceptedRows []csvfile.TillTotals
	isAccepted             bool
}

// readTotals returns csvfile.ErrNoTotalsHeader unless file is a totals file.
func (w *Watcher) readTotals(ctx context.Context, file *watchedFile) error {
	var rows []csvfile.TillTotals
	err := file.withContent(func(content *io.SectionReader) (err error) {
		rows, err = importer.ReadJournalTotals(ctx, content, w.settings, file.Status.Name)
		return err
	})
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, csvfile.ErrNoTotalsHeader):
		w.areTotalsChanged, file.totals = w.areTotalsChanged || file.totals != nil, nil
	case file.totals == nil:
		file.totals, file.IsFinished = &totalsFile{readRows: rows}, false
	default:
		file.totals.readRows, file.IsFinished = rows, false
	}
	return err
}

// acceptTotals follows the idle time of a totals file.
func (w *Watcher) acceptTotals(file *watchedFile) {
	file.totals.acceptedRows, file.totals.isAccepted, w.areTotalsChanged = file.totals.readRows, true, true
	for _, row := range file.totals.acceptedRows {
		if row.Err != nil && (row.Day == 0 || w.isDayKept(row.Day)) {
			file.problem = fmt.Errorf("%s: line %d: %w", file.Status.Name, row.Line, row.Err)
			w.Logger.Warn("a row of control totals is invalid", "error", file.problem)
		}
	}
	if !file.listed.isPresent { // It is released before the next merge, and a present file overrides it.
		for day, rows := range w.groupRows(file) {
			_ = w.applyRows(day, rows) // No one can correct them.
		}
	}
}

// isDayKept is false for a day whose receipts are too old to have been saved, and that only an import can verify.
func (w *Watcher) isDayKept(day cell.Day) bool {
	today := w.settings.GetBusinessDay(w.current.storeTime)
	return w.days[day] != nil ||
		day <= today && day >= today-cell.Day(max(w.Options.Catalog.CorrectionWindowDays, minReportAgeDays))
}

func (w *Watcher) groupRows(files ...*watchedFile) map[cell.Day][]tilltotals.Row {
	rowsByDay := map[cell.Day][]tilltotals.Row{}
	for _, file := range files {
		for _, row := range file.totals.acceptedRows {
			if w.isDayKept(row.Day) {
				rowsByDay[row.Day] = append(rowsByDay[row.Day], tilltotals.Row{
					Till: row.Till, Totals: row.Totals, Location: fmt.Sprintf("line %d of %s", row.Line, file.Status.Name),
				})
			}
		}
	}
	return rowsByDay
}

func (w *Watcher) applyRows(day cell.Day, rows []tilltotals.Row) (problem error) {
	if w.days[day] == nil {
		w.days[day] = &dayTotals{}
	}
	w.days[day].isChanged = true
	return w.days[day].ApplyRows(rows, w.Tills)
}

// mergeTotals applies the rows of the files in the directory. It reports false while one of them has never been idle,
// since it may contradict the others.
func (w *Watcher) mergeTotals() (isComplete bool) {
	var files []*watchedFile
	for _, file := range w.listInOrder() {
		if file.totals != nil && file.listed.isPresent {
			if !file.totals.isAccepted {
				return false
			}
			files = append(files, file)
		}
	}
	today := w.settings.GetBusinessDay(w.current.storeTime)
	if w.areTotalsChanged || today != w.mergedDay {
		w.areTotalsChanged, w.mergedDay = false, today
		for _, totals := range w.days {
			totals.rowProblem = nil
		}
		for day, rows := range w.groupRows(files...) {
			problem := w.applyRows(day, rows)
			w.days[day].rowProblem = problem
		}
	}
	return true
}

func (w *Watcher) deleteTotalsBefore(firstDay cell.Day) {
	for day := range w.days {
		if day < firstDay {
			delete(w.days, day)
			w.obsoleteAnnotations[totalsPrefix+day.String()] = true
		}
	}
}
