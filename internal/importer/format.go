package importer

import (
	"fmt"
	"strings"

	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/poslog"
	"github.com/storesum/storesum/internal/importer/receipt"
)

var formatReaders = map[string]func(*receipt.Source) error{
	"jsonl":  readJSONLines,
	"csv":    csvfile.Read,
	"poslog": poslog.Read,
}

func readExport(s *receipt.Source, format string) (err error) {
	if format == "" {
		format, err = s.DetectFormat()
		if err != nil {
			return err
		}
	}
	readFormat, isKnown := formatReaders[strings.ToLower(format)]
	if !isKnown {
		return fmt.Errorf("--format is %q; expected jsonl, csv or poslog", format)
	}
	if err := readFormat(s); err != nil {
		return err
	}
	return s.CheckTaxes()
}
