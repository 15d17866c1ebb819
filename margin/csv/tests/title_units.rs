//! A title that may state a scale or another currency is refused, since its unit would not be applied.

mod common;

use common::{assert_error, import_file, import_files};

const PORTFOLIOS: &str = "portfolio,owner,collateral\n7,GSI,2500\n9,NTC,1800\n";
const ADVICE: &str = "pass --skip-row portfolios.csv:1";

#[test]
fn title_with_a_scale_or_another_currency_is_refused() {
    let import_title = |title: &str, currency: &str| {
        let prices = format!("instrument,price{currency},multiplier\n0,1,1\n1,1,1\n");
        let text = format!("\"{title}\"\n{PORTFOLIOS}");
        import_files(&[("portfolios.csv", text.as_bytes()), ("prices.csv", prices.as_bytes())])
    };
    let import_in_koruna = |title: &str| {
        let prices = b"instrument,price,currency,multiplier\n0,1,CZK,1\n1,1,CZK,1\n";
        let text = format!("\"{title}\"\n{PORTFOLIOS}");
        import_files(&[("portfolios.csv", text.as_bytes()), ("prices.csv", prices)])
    };
    import_in_koruna("Amounts in czk").unwrap();
    let titles = "Collateral (USD '000)|Amounts in $000|In USD thousand|USD million|Collateral ($m)|\
                  in TEUR|in Mio. EUR|amounts x 1,000|in US cent|USDk|Collateral (k)|US$ MM|in 1.000|\
                  in Mill. USD|Amounts in 10,000 USD|kUS$|Collateral, MUS$|TCZK|kczk|Mkr|kronor m";
    for title in titles.split('|') {
        assert_error(import_title(title, " (USD)"), ADVICE);
    }
    for title in [
        "All amounts in EUR",
        "Collateral (€)",
        "in euros",
        "Amounts in CZK",
        "Canadian dollars",
        "Collateral (HK$)",
        "Values are in rupees",
        "Book (in CZK)",
        "Currency: HUF",
        "All amounts shown in CZK",
        "All data in RMB",
        "Balances as of 8 January 2027, in ILS",
        "Collateral (THB)",
        "Currency,CZK",
        "CZK balances",
        "Reporting currency TRY",
        "All amounts shown in PEN",
        "All amounts shown in pen",
        "czk balances",
        "Currency,huf",
        "Swedish kronor",
        "Balances (rupees)",
        "Balances, zł",
        "All amounts shown in rand",
        "Balances (₺)",
    ] {
        assert_error(import_title(title, " (USD)"), ADVICE);
    }
    let titles = "Units: MM|Units: K|Units,mn|Collateral, bn|Collateral [k]|$ in MMs|USD Mns|USD tn|\
                  Scale: 10^3|USD Cr|USD lacs|Belopp i tkr|Miles de USD|Units: 100|USD 1e3|千円";
    for title in titles.split('|') {
        assert_error(import_title(title, " (USD)"), ADVICE);
    }
    let titles = "USD 10^6|Amounts in USD 10³|USD ×10⁶|Collateral (×10³)|Collateral (1e6)|x10 ** 3|\
                  1.0E+06|Collateral (MMs)|単位:百万|金額 百万|단위: 백만|MARGIN MN|Exposure tn|\
                  Myriads of USD|USD report in tis.|USD report (tis.)|USD report, k|T-USD|m/USD|\
                  USD/000|Collateral ($/000)|Collateral/1,000|Collateral-000s|Collateral ×100|\
                  Collateral * 100|Collateral x1k|Collateral report - MM|USD balances, ths.|\
                  Beträge in Tausenden|Cifras en millones|Amounts with 2 implied decimals|\
                  2 decimals implied|Amounts in USD, figures are hundredths|Amounts: x-1000|\
                  Collateral (USD) as of close, hundredths|Factor-1000|All amounts are K|\
                  Collateral summary - K|Bedragen in miljoenen|Bedragen in duizendtallen|\
                  Belopp i tusentals|Bedragen In Miljoenen Getoond|FACTOR-1000|2 dp implied|\
                  Amounts are tenths|BEDRAGEN MILJOENEN GETOOND";
    for title in titles.split('|') {
        assert_error(import_title(title, " (USD)"), ADVICE);
    }
    for title in ["Romanian Lei", "Prepared by Mark in Lei", "Sorted by amount Lei"] {
        assert_error(import_title(title, " (USD)"), ADVICE);
    }
    for title in ["Amounts in CZK m", "Balances, k CZK", "CZKm", "Collateral MCZK", "CZK tis."] {
        assert_error(import_in_koruna(title), ADVICE);
    }
    assert_error(import_title(&"a ".repeat(1 << 20), ""), "exceeds 4096 bytes");
    assert_error(import_title("Amounts in USD", ""), ADVICE);
    for title in [
        "Amounts in USD ($)",
        "Amounts in U.S. dollars (US$)",
        "All times in UTC",
        "POSITIONS IN ALL ACCOUNTS",
        "POSITIONS IN TOP ACCOUNTS",
        "Accounts (ALL)",
        "End of day collateral report as of 8 Jan 2027, 16:00 UTC (all amounts in USD)",
        "ACME Clearing: collateral by member",
        "Margin call for all accounts, 8 mars 2027",
        "Positions in real time, top 10",
        "Open positions in CME futures",
        "Currency futures, page 1 of 10",
        "J. K. Smith, 4:00 p.m.",
        "16:00:00.000, 25,000 rows",
        "Carrowmere Clearing - Collateral balances (USD)",
        "Base currency: USD",
        "Cash collateral in USD",
        "Business unit: Futures",
        "Collateral report as of Friday 8 January 2027 (USD)",
        "Collateral balances (USD) as of 2027-01-08T16:00:00Z",
        "Collateral in USD as of 8th Jan 2027, 4:00 p.m.",
        "Prices T-1 close",
        "Balances b/f",
        "Prepared by Mark Lei",
        "Minneapolis MN",
        "Balances in USD as of close of business",
        "USD settlement prices, final",
        "Collateral for Firm B",
        "Amounts rounded to 2 decimals",
        "Millionaire Capital LLC",
        "Account HOUSE-1000",
        "Balances for members A and B",
        "Closing prices as of T",
        "Collateral report B",
        "Portfolio P-1000",
        "Report for Desk-1000",
        "450 Tenth Avenue, New York",
        "Run a41e6, 10 Exchange Square",
    ] {
        assert_eq!(import_title(title, " (USD)"), import_title("", " (USD)"), "{title}");
    }
}

#[test]
fn unit_over_an_empty_column_is_checked_like_a_title() {
    let import_note = |note: &str| {
        let text = format!("portfolio,owner,collateral,{note}\n7,GSI,2500,\n9,NTC,1800,\n");
        import_file("portfolios.csv", &text)
    };
    for note in ["All amounts in thousands", "(USD millions)", "'000"] {
        assert_error(import_note(note), "may state a scale or a currency");
    }
    assert_error(import_note("All amounts in EUR"), "may state a scale or a currency");
    for name in ["haircut_percent", "notional_eur", "desk"] {
        import_note(name).unwrap();
    }
}
