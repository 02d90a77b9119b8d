package workload

import (
	"compress/gzip"
	"embed"
	"encoding/json"
	"sync"

	"github.com/storesum/storesum/client"
)

// templateFiles holds the output of pages.mjs for each mix of pages. Those of PageMix, ExploreMix and the
// Monday morning are frozen.
// TestPagesEqualTheDashboard fails if another is out of date, and rewrites it under -update.
//
//go:embed *.jsonl.gz
var templateFiles embed.FS

const templateFileSuffix = ".jsonl.gz"

// pageTemplate is the batch that the dashboard sends for one page on StormDay, with placeholders for filter ids.
type pageTemplate struct {
	// view is the query string of the page's URL, without custom dates.
	view    string
	queries []*client.Query
	// Only mondayTemplates have role and isCustom, which marks custom dates.
	role     Role
	isCustom bool
}

// templateLine is one line of a template file. Most queries occur in many views, so a file has each one once.
type templateLine struct {
	View     string `json:"view"`
	Role     Role   `json:"role"`
	IsCustom bool   `json:"is_custom"`
	// NewQueries extends the list of the file's queries, into which QueryIndexes points.
	NewQueries   []*client.Query `json:"new_queries"`
	QueryIndexes []int           `json:"query_indexes"`
}

var templateLoaders = map[string]func() []pageTemplate{
	PageMix: newTemplateLoader(PageMix), DashboardMix: newTemplateLoader(DashboardMix),
	ExploreMix: newTemplateLoader(ExploreMix), ManagerMix: newTemplateLoader(ManagerMix),
	mondayTemplates: newTemplateLoader(mondayTemplates),
}

func newTemplateLoader(mix string) func() []pageTemplate {
	return sync.OnceValue(func() []pageTemplate { return readTemplates(mix) })
}

// getTemplates returns the equally likely templates of a mix of pages. Under PageMix the first is the default page.
func getTemplates(mix string) []pageTemplate { return templateLoaders[mix]() }

func readTemplates(mix string) (templates []pageTemplate) {
	file, err := templateFiles.Open(mix + templateFileSuffix)
	if err != nil {
		panic(err)
	}
	reader, err := gzip.NewReader(file)
	if err != nil {
		panic(err)
	}
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	var queries []*client.Query
	for decoder.More() {
		var line templateLine
		if err := decoder.Decode(&line); err != nil {
			panic(err)
		}
		queries = append(queries, line.NewQueries...)
		template := pageTemplate{view: line.View, role: line.Role, isCustom: line.IsCustom}
		for _, index := range line.QueryIndexes {
			template.queries = append(template.queries, queries[index])
		}
		templates = append(templates, template)
	}
	return templates
}
