package server

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/explain"
)

// outcomeExplanation is the outcome of an explanation that is answered.
const outcomeExplanation = "explanation"

// answerExplanation gives the audit log the queries of its batch.
func (h *handler) answerExplanation(e *exchange) (outcome string, err error) {
	var request model.ExplainRequest
	if err := e.decodeBody(&request); err != nil {
		return "", err
	}
	reply, err := explain.ExplainChange(h.buildExecuteFunc(e), &request)
	if err != nil {
		return "", err
	}
	return outcomeExplanation, e.writeReply(buildJSONReply(reply))
}
