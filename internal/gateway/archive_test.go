package gateway

import (
	"testing"
	"time"
)

func TestDeletedReturnWhoseCopyIsRetainedCountsOnceAfterAnAdoption(t *testing.T) {
	s := newTestStore(t)
	s.send(newReturn("r", "late", time.Hour, 70))
	s.tradeOnDay(0)
	s.tradeOnDay(2)
	s.send(newSale("late", time.Hour, 100))
	s.tradeOnDay(3)
	s.tradeOnDay(31)
	s.requireDeleted("d0-0")
	expected := s.getRecorded()
	s.rebuild()
	s.syncCentral()
	s.settle()
	if actual := s.getRecorded(); actual != expected {
		t.Errorf("recorded %+v, expected %+v", actual, expected)
	}
}
