package weir;

/** A refusal or an end. A broker's failure is neither: the client fails over by itself. */
public abstract sealed class WeirException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final String code;

    private WeirException(String code, String text, Throwable cause) {
        super(text, cause);
        this.code = code;
    }

    /** {@return one of the stable names in weir/error.h, such as "invalid_filter"} */
    public String code() {
        return code;
    }

    /** One request had no effect, and never will. The publisher or session goes on. */
    public static final class Refused extends WeirException {
        private static final long serialVersionUID = 1;

        Refused(String code, String message) {
            super(code, code + ": " + message, null);
        }
    }

    /** A change is in force, but its snapshot may lack some values. The session goes on. */
    public static final class Incomplete extends WeirException {
        private static final long serialVersionUID = 1;

        Incomplete(String code, String message) {
            super(code, code + ": " + message, null);
        }
    }

    /** The publisher or session is over. A request that was still unanswered may or may not have taken effect. */
    public static final class Ended extends WeirException {
        private static final long serialVersionUID = 1;

        Ended(String code, String message, Throwable cause) {
            super(code, code + ": " + message, cause);
        }

        /** Each throw needs its own, since try-with-resources cannot suppress an exception under itself. */
        Ended(Ended original) {
            super(original.code(), original.getMessage(), original.getCause());
        }
    }
}
