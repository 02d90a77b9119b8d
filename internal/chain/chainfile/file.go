// Package chainfile reads and validates the chain file, and compiles it into a catalog.
package chainfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/chain"
)

// MaxFileBytes is the largest chain file that ParseFile accepts.
const MaxFileBytes = 32 << 20

// File is the chain file that the operator edits. A zero setting selects its default. Dates are YYYY-MM-DD.
// A File built in code can be compiled directly, or written with yaml.Marshal.
type File struct {
	Regions     []chain.Named    `yaml:"regions"`
	Stores      []FileStore      `yaml:"stores"`
	Departments []chain.Named    `yaml:"departments,omitempty"`
	Categories  []FileCategory   `yaml:"categories,omitempty"`
	Aggregators []FileAggregator `yaml:"aggregators"`
	StoreGroups []FileStoreGroup `yaml:"store_groups,omitempty"`
	Closures    []FileClosure    `yaml:"closures,omitempty"`
	SignIn      *chain.SignIn    `yaml:"sign_in,omitempty"`

	Notifications *chain.Notifications `yaml:"notifications,omitempty"`

	ReplicationFactor           int                `yaml:"replication_factor,omitempty"`
	PlannedAggregators          int                `yaml:"planned_aggregators,omitempty"`
	ReplaceAfter                string             `yaml:"replace_after,omitempty"`
	CorrectionWindowDays        int                `yaml:"correction_window_days,omitempty"`
	EarlierHourlyRetentionDays  int                `yaml:"earlier_hourly_retention_days,omitempty"`
	HourlyRetentionDays         int                `yaml:"hourly_retention_days,omitempty"`
	BusinessDayStartHour        int                `yaml:"business_day_start_hour,omitempty"`
	BusinessDayStartHourChanges []StartHourChange  `yaml:"business_day_start_hour_changes,omitempty"`
	WeekStart                   string             `yaml:"week_start,omitempty"`
	Privacy                     FilePrivacy        `yaml:"privacy,omitempty"`
	LateWindowHours             *int               `yaml:"late_window_hours,omitempty"`
	TillsRetry                  bool               `yaml:"tills_retry,omitempty"`
	BoundsFrom                  string             `yaml:"bounds_from,omitempty"`
	Currency                    string             `yaml:"currency,omitempty"`
	CurrencyDecimals            *int               `yaml:"currency_decimals,omitempty"`
	FiscalCalendar              FileFiscalCalendar `yaml:"fiscal_calendar,omitempty"`
	// TimeZoneDatabase is a zoneinfo directory that replaces this release's time zone rules.
	TimeZoneDatabase string `yaml:"time_zone_database,omitempty"`

	// root is the parsed document, which gives errors their line numbers. It is nil for a File built in code.
	root *yaml.Node
}

// FileStore is one entry of the stores list.
type FileStore struct {
	ID              string            `yaml:"id"`
	Name            string            `yaml:"name,omitempty"`
	Region          string            `yaml:"region"`
	TimeZone        string            `yaml:"time_zone"`
	TimeZoneChanges []TimeZoneChange  `yaml:"time_zone_changes,omitempty"`
	Opened          string            `yaml:"opened,omitempty"`
	Closed          string            `yaml:"closed,omitempty"`
	Weight          float64           `yaml:"weight,omitempty"`
	Lanes           []FileLane        `yaml:"lanes,omitempty"`
	GatewayHosts    []string          `yaml:"gateway_hosts,omitempty"`
	Attributes      map[string]string `yaml:"attributes,omitempty"`
	TillsRetry      *bool             `yaml:"tills_retry,omitempty"` // Nil selects File.TillsRetry.
}

// FileStoreGroup is one entry of the store_groups list.
type FileStoreGroup struct {
	ID     string   `yaml:"id"`
	Name   string   `yaml:"name,omitempty"`
	Stores []string `yaml:"stores"`
}

// FileClosure is one entry of the closures list. Without Regions and Stores, it applies to every store.
type FileClosure struct {
	Name string `yaml:"name,omitempty"` // Only documents the file.
	From string `yaml:"from,omitempty"`
	To   string `yaml:"to,omitempty"` // Defaults to From.
	// Weekdays limits the closure to those days of each week. From and To are then optional, and default to no limit.
	Weekdays []string `yaml:"weekdays,omitempty"`
	Regions  []string `yaml:"regions,omitempty"`
	Stores   []string `yaml:"stores,omitempty"`
}

// FileFiscalCalendar is the fiscal_calendar section.
type FileFiscalCalendar struct {
	Pattern      string `yaml:"pattern,omitempty"`
	YearEndMonth int    `yaml:"year_end_month,omitempty"`
	YearEnd      string `yaml:"year_end,omitempty"`
	YearName     string `yaml:"year_name,omitempty"`
}

// FileCategory is one entry of the categories list.
type FileCategory struct {
	ID         string `yaml:"id"`
	Name       string `yaml:"name,omitempty"`
	Department string `yaml:"department"`
}

// FileAggregator is one entry of the aggregators list.
type FileAggregator struct {
	ID          string `yaml:"id"`
	Name        string `yaml:"name,omitempty"` // Only documents the file.
	SyncAddress string `yaml:"sync_address"`
	HTTPAddress string `yaml:"http_address"`
	Zone        string `yaml:"zone,omitempty"`
	Spare       bool   `yaml:"spare,omitempty"`
}

// FilePrivacy is the privacy section.
type FilePrivacy struct {
	MinShoppers      int    `yaml:"min_shoppers,omitempty"`
	AnonymousBaskets string `yaml:"anonymous_baskets,omitempty"`
	RefundDetail     string `yaml:"refund_detail,omitempty"`
}

// TimeZoneChange sets a store's time zone from a business date onward.
type TimeZoneChange struct {
	From     string `yaml:"from"`
	TimeZone string `yaml:"time_zone"`
}

// StartHourChange sets the chain's business day start hour from a business date onward.
type StartHourChange struct {
	From string `yaml:"from"`
	Hour int    `yaml:"hour"`
}

// ReadFile parses and validates the chain file at path.
func ReadFile(path string) (*File, error) {
	reader, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read chain file: %w", err)
	}
	defer reader.Close()
	data, err := io.ReadAll(io.LimitReader(reader, MaxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("read chain file: %w", err)
	}
	file, err := ParseFile(data)
	if err != nil {
		return nil, fmt.Errorf("chain file %s: %w", path, err)
	}
	return file, nil
}

// decoderMessages rewrites the YAML decoder's messages, which name Go types.
var decoderMessages = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type \S+`), `unknown key "$1"`},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into (int|float64)$`), `found $1; expected a number without quotes`},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into bool$`), `found $1; expected true or false`},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into \[\]\S+$`), `found $1; expected a list`},
	{regexp.MustCompile(`cannot unmarshal !!(.*) into (chain|map)\S+$`), `found $1; expected a mapping of keys to values`},
	{
		regexp.MustCompile(`found character that cannot start any token`),
		`$0; indent with spaces, and quote a value that starts with punctuation`,
	},
}

func rewriteDecoderMessage(message string) string {
	for _, rule := range decoderMessages {
		message = rule.pattern.ReplaceAllString(message, rule.replacement)
	}
	return message
}

// ParseFile parses and validates a chain file. It refuses unknown keys. Each error names its line and value.
func ParseFile(data []byte) (*File, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileBytes)
	}
	// Node.Decode cannot refuse unknown keys, so line numbers need a second pass, which runs beside the first.
	var tree yaml.Node
	treeResult := make(chan error, 1)
	go func() { treeResult <- yaml.Unmarshal(data, &tree) }()
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	file := &File{}
	var typeError *yaml.TypeError
	switch err := decoder.Decode(file); {
	case errors.Is(err, io.EOF):
		return nil, errors.New("the file is empty; expected regions, stores and aggregators")
	case errors.As(err, &typeError):
		var problems problemList
		for _, message := range typeError.Errors {
			problems.add(rewriteDecoderMessage(message))
		}
		return nil, problems.toError()
	case err != nil:
		return nil, errors.New(rewriteDecoderMessage(err.Error()))
	}
	for {
		var document any
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil || document != nil {
			return nil, errors.New("the file has a second YAML document; remove the --- separator")
		}
	}
	if err := <-treeResult; err != nil {
		return nil, err
	}
	file.root = tree.Content[0]
	if err := newValidator(file).validate(); err != nil {
		return nil, err
	}
	return file, nil
}

// parseReplaceAfter converts File.ReplaceAfter to Catalog.ReplaceAfterSeconds.
func parseReplaceAfter(text string) (seconds int64, isValid bool) {
	text = strings.ToLower(strings.ReplaceAll(text, " ", ""))
	switch text {
	case "":
		return 0, true
	case "never":
		return -1, true
	}
	timeout, err := time.ParseDuration(text)
	return int64(timeout / time.Second), err == nil && timeout >= chain.MinReplaceAfter && timeout%time.Second == 0
}

// countRegularAggregators returns the number of aggregators that are not spares.
func (f *File) countRegularAggregators() (count int) {
	for _, aggregator := range f.Aggregators {
		if !aggregator.Spare {
			count++
		}
	}
	return count
}
