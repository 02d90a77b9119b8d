package importer

import (
	"fmt"
	"testing"
)

func TestFilesOfOneTransactionStateTheirTaxTogether(t *testing.T) {
	const mappingText = "shopper_id: none\nprices_include_tax: true\n"
	formatTransaction := func(number int, tax string) string {
		return fmt.Sprintf("<Transaction><WorkstationID>1</WorkstationID><SequenceNumber>%d</SequenceNumber>"+
			"<EndDateTime>2027-01-04T10:0%[1]d:07</EndDateTime><RetailTransaction><LineItem><Sale><MerchandiseHierarchy>"+
			"milk</MerchandiseHierarchy><ExtendedAmount>1.20</ExtendedAmount><Quantity>1</Quantity>%s</Sale></LineItem>"+
			"</RetailTransaction></Transaction>", number, tax)
	}
	taxed, zeroRated := formatTransaction(1, `<Tax TaxType="VAT"><Amount>0.20</Amount></Tax>`), formatTransaction(2, "")
	s := newTestStore(t, testCatalog)
	untaxedExport := "<POSLog>" + zeroRated + formatTransaction(3, "") + "</POSLog>"
	for _, files := range [][]string{{zeroRated}, {taxed, untaxedExport}} {
		if _, err := s.importFiles(mappingText, files...); err == nil {
			t.Errorf("imported %q, expected a refusal for the missing tax", files)
		}
	}
	s.checkImport("220", "", mappingText, taxed, zeroRated)
}
