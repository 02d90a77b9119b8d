// Package queryflags reads a query from command-line flags, or from URL parameters with the same names.
package queryflags

import (
	"cmp"
	"errors"
	"net/url"
	"strings"

	"github.com/spf13/pflag"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// ParseParameters returns the query in parameters, whose names may have "_" for "-".
func ParseParameters(parameters url.Values) (*model.Query, error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	query := AddFlags(flags)
	for name, values := range parameters {
		flag := flags.Lookup(strings.ReplaceAll(name, "_", "-"))
		if flag == nil {
			var names []string
			flags.VisitAll(func(flag *pflag.Flag) { names = append(names, strings.ReplaceAll(flag.Name, "-", "_")) })
			return nil, refusal.New(refusal.Invalid, "unknown parameter %.100q; use %s", name, strings.Join(names, ", "))
		}
		for _, value := range values {
			if err := flag.Value.Set(value); err != nil {
				return nil, refusal.New(refusal.Invalid, "parameter %s has the invalid value %.100q: %.200v", name, value, err)
			}
		}
	}
	query.To = cmp.Or(query.To, query.From)
	return query, nil
}

// AddFlags adds a flag for each field of the returned query. A list is in the syntax of parseList.
func AddFlags(flags *pflag.FlagSet) *model.Query {
	query := &model.Query{CoverageDetails: true}
	flags.StringVar(&query.From, "from", "", "first business date, YYYY-MM-DD")
	flags.StringVar(&query.To, "to", "", "last business date (default: --from)")
	flags.StringVar(&query.Range, "range", "", "in place of --from and --to: "+chain.RangeSyntax)
	flags.Var(listValue{&query.GroupBy}, "group-by",
		"any of region, store, store_group, attribute.NAME, department, category, day, week, month, day_of_week, "+
			"fiscal_week, fiscal_period, fiscal_quarter, fiscal_year, hour, hour_of_day, utc_hour")

	filter := &query.Filter
	flags.Var(listValue{&filter.Region}, "region", "only these region ids")
	flags.Var(listValue{&filter.Store}, "store", "only these store ids")
	flags.Var(listValue{&filter.StoreGroup}, "store-group", "only the stores of these store groups")
	flags.Func("attribute", "only the stores with `NAME=VALUE[,VALUE]`; repeatable", func(text string) error {
		name, list, _ := strings.Cut(text, "=")
		values, err := parseList(list)
		if err != nil || len(values) == 0 {
			return errors.New("expected NAME=VALUE, such as format=express")
		}
		if filter.Attribute == nil {
			filter.Attribute = map[string][]string{}
		}
		filter.Attribute[name] = append(filter.Attribute[name], values...)
		return nil
	})
	flags.Var(listValue{&filter.Department}, "department", "only these department ids")
	flags.Var(listValue{&filter.Category}, "category", "only these category ids")
	flags.IntSliceVar(&filter.HourOfDay, "hour-of-day", nil, "only these local hours, 0 to 23")

	flags.Var(listValue{&query.Measures}, "measures",
		"measures, each with its comparison columns (default: sales_cents,units,refund_cents,refund_units,footfall)")
	flags.Var(listValue{&query.Columns}, "columns",
		"exactly these columns, in place of --measures, such as net_cents,net_cents_change_bp,sales_cents_share_bp")
	flags.BoolVar(&query.Bounds, "bounds", false, "add each measure's bounds, and the rows that have only folded cells")
	flags.StringVar(&query.OrderBy, "order-by", "", "a measure or column; prefix - for descending order")
	flags.Var((*decimalValue)(&query.Limit), "limit", "maximum row count (default: all rows)")
	flags.Var((*decimalValue)(&query.Offset), "offset", "rows to skip before --limit applies")
	flags.Var((*decimalValue)(&query.CompareDays), "compare-days", "compare with this many days earlier, such as 7 or 364")
	flags.Var((*decimalValue)(&query.AlsoCompareDays), "also-compare-days",
		"a second comparison, in the columns that end in _2")
	flags.StringVar(&query.RefundBasis, "refund-basis", "", "sale_date (default) or return_date")
	flags.BoolVar(&query.AllowPartial, "allow-partial", false,
		"omit and list the stores whose shard has no quorum, instead of failing")
	return query
}
