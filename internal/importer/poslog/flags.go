package poslog

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// posLogFlag is the text of a boolean. encoding/xml fails the whole transaction's decoding on a bool such as "N".
type posLogFlag string

// isSet is false for an unknown value, which checkValue reports.
func (f posLogFlag) isSet() bool {
	isSet, _ := mapping.ParseFlagValue(strings.TrimSpace(string(f)))
	return isSet
}

func (f posLogFlag) checkValue(name string) error {
	if _, isKnown := mapping.ParseFlagValue(strings.TrimSpace(string(f))); !isKnown {
		return fmt.Errorf("%s has %.40q; expected true or false", name, f)
	}
	return nil
}

// posLogFlags holds the flags of a transaction or line. Tills write each as an attribute or as an element.
type posLogFlags struct {
	CancelFlag, DeleteFlag, SuspendFlag, VoidFlag, TrainingModeFlag, OverringFlag posLogFlag `xml:",attr"`

	CancelElement   posLogFlag `xml:"CancelFlag"`
	DeleteElement   posLogFlag `xml:"DeleteFlag"`
	SuspendElement  posLogFlag `xml:"SuspendFlag"`
	VoidElement     posLogFlag `xml:"VoidFlag"`
	TrainingElement posLogFlag `xml:"TrainingModeFlag"`
	OverringElement posLogFlag `xml:"OverringFlag"`
}

func (f *posLogFlags) isDiscarded() bool {
	return f.CancelFlag.isSet() || f.CancelElement.isSet() || f.DeleteFlag.isSet() || f.DeleteElement.isSet()
}

func (f *posLogFlags) isSuspended() bool { return f.SuspendFlag.isSet() || f.SuspendElement.isSet() }

func (f *posLogFlags) hasVoidFlag() bool { return f.VoidFlag.isSet() || f.VoidElement.isSet() }

func (f *posLogFlags) isTraining() bool {
	return f.TrainingModeFlag.isSet() || f.TrainingElement.isSet()
}

func (f *posLogFlags) isOverring() bool { return f.OverringFlag.isSet() || f.OverringElement.isSet() }

func (f *posLogFlags) checkValues() error {
	return cmp.Or(
		f.CancelFlag.checkValue("CancelFlag"), f.CancelElement.checkValue("CancelFlag"),
		f.DeleteFlag.checkValue("DeleteFlag"), f.DeleteElement.checkValue("DeleteFlag"),
		f.SuspendFlag.checkValue("SuspendFlag"), f.SuspendElement.checkValue("SuspendFlag"),
		f.VoidFlag.checkValue("VoidFlag"), f.VoidElement.checkValue("VoidFlag"),
		f.TrainingModeFlag.checkValue("TrainingModeFlag"), f.TrainingElement.checkValue("TrainingModeFlag"),
		f.OverringFlag.checkValue("OverringFlag"), f.OverringElement.checkValue("OverringFlag"))
}

// checkFlags fails if a flag that decides whether the line counts has an unknown value.
func (l *posLogLine) checkFlags() error {
	err := l.checkValues()
	if reward := l.LoyaltyReward; reward != nil {
		return cmp.Or(err, reward.IsDetail.checkValue("detailedData"), reward.IsSummary.checkValue("summarizedActivity"))
	}
	return err
}
