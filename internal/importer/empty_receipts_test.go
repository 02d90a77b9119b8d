package importer

import (
	"fmt"
	"strings"
	"testing"
)

// checkRemoteImport imports content from another machine. expectedState has the length of the gateway's rejected list,
// and the dates of the gaps.
func (s *testStore) checkRemoteImport(expectedState, expectedMessage, mappingText, content string) {
	s.Helper()
	report := must(must(s.readFiles(mappingText, content)).Send(s.Context(), s.startRemoteProxy(),
		SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
	state := fmt.Sprint(len(must(s.gateway.ListRejected(s.Context()))), s.listGapDates())
	checkOutcome(s.T, "remote import", state, joinMessages(report), expectedState, expectedMessage)
}

const toastOrder = toastHeader + "Main Street,1,10,1/4/27 9:00 AM,milk,1,50.00,"

func TestRemoteImportOfAVoidedCopyMakesAGap(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("toast")
	s.checkImport("5000", "", mapping, toastOrder+"false,false\n")
	for range 2 {
		s.checkRemoteImport("1 [2027-01-04]", "this copy has no item", mapping, toastOrder+"true,false\n")
	}
	remote := s.startRemoteProxy()
	must(0, remote.ResolveRejections(t.Context(), []string{"1"}))
	must(remote.SendJSONLines(t.Context(),
		[]byte(`{"id":"v","type":"void","original_id":"1","time":"2027-01-04T09:00:00-05:00"}`)))
	s.checkImport("300", "", mapping, toastHeader+"Main Street,2,20,1/4/27 9:05 AM,milk,1,3.00,false,false\n")
}

func TestRemoteImportOfUnrecordedEmptyReceiptsLeavesNothing(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("toast")
	content := toastHeader + repeatRow("Main Street,%[1]d,%[1]d,1/4/27 9:00 AM,milk,1,5.00,true,false", 1, maxProbeCount+1)
	for range 2 {
		s.checkRemoteImport("0 []", "", mapping, content)
	}
	s.checkImport("5000", "", mapping, toastOrder+"false,false\n")
	item := formatItem("Sale", "milk", "5.00", "")
	s.checkRemoteImport("0 []", "", "shopper_id: none", formatTransaction(7, "", "Canceled", item)+
		strings.Replace(formatTransaction(7, "", "", item), "T10:00", "T10:05", 1))
}
