// Package jsonreply writes the JSON bodies of POST /v1/query and POST /v1/batch, which the dashboard reads. It appends
// text directly, because encoding/json would allocate for each row. See docs/internals/formats/batch.md.
package jsonreply
