# K61: a Python session went backwards with a page token

- **Found by** an independent tester (a model).
- **How it showed.** The read returned features and documents of the page's older generation.
- **Cause.** The session left out its token and checked nothing.
- **Fix.** A session refuses an answer below its generation. `iterate_walk` reads later pages outside the session, so it still yields one generation.
- **Test.** `test_session_refuses_a_page_of_an_older_generation`.
- **Cost.** Manual paging through a session that has advanced is refused, as in Go.
