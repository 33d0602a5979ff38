# Hours of login pages spent a budget's polls

Script: `hours_of_login_pages_spend_a_budgets_polls`.

- **Found by** a model that tested mirrors.
- **How it showed.** A truck with 300 kB a day got only login pages, and then asked nothing for over ten minutes.
- **Cause.** A poll that is overdue went only if the probes' share could pay, and each page needs a new connection.
- **Fix.** After a failure, an overdue poll also goes while the last 24 hours have carried under half of the budget.
- **Test.** The script, in which the truck makes 34 requests in two hours.
- **Cost.** Those polls are a debt, which delays routine data.
- **What remains.** Beyond that half, polls slow down as before. A poll every ten minutes is 144 a day, so no design keeps both promises if each costs over a 144th of the budget.
