use super::*;

const SEQUENCE: &str = r#"
    command = ["/opt/sequence", "--cycles", "{cycles}", "--gain={gain}", "{mode}", "{sample}"]
    env.DRY = "{dry}"
    params.cycles = { type = "int", min = 1, max = 600 }
    params.gain = { type = "float", max = 2, default = 0.5 }
    params.mode = { type = "choice", choices = ["--fast", "--slow"], default = "--slow" }
    params.dry = { type = "bool", default = false }
    params.sample = { type = "string" }
"#;

fn task(text: &str) -> Task {
    toml::from_str(text).unwrap()
}

fn launch(text: &str, params: &[(&str, &str)]) -> Result<Launch, ParamError> {
    task(text).launch(JobId::default(), &owned(params))
}

fn owned(params: &[(&str, &str)]) -> Params {
    params.iter().map(|(k, v)| (k.to_string(), v.to_string())).collect()
}

/// The arguments that `template` gives with one parameter, `x`.
fn arg(template: &str, param: &str, value: &str) -> Result<String, ParamError> {
    let text = format!("command = ['p', '''{template}''']\nparams.x = {{ {param} }}");
    launch(&text, &[("x", value)]).map(|launch| launch.args[1].clone())
}

#[test]
fn values_and_defaults_fill_the_command() {
    let given = [("cycles", "+010"), ("sample", "5' a;{dry}"), ("dry", "TRUE")];
    let launch = launch(SEQUENCE, &given).unwrap();
    assert_eq!(launch.args[1..], ["--cycles", "10", "--gain=0.5", "--slow", "5' a;{dry}"]);
    assert_eq!(launch.env, ["DRY=true", "PATH=/usr/local/bin:/usr/bin:/bin"]);
    assert!(!launch.has_inputs);
}

#[test]
fn the_same_work_has_one_spelling() {
    let canonical = |params: &[_]| task(SEQUENCE).canonical(&owned(params)).unwrap();
    let plain =
        [("cycles", "10"), ("dry", "false"), ("gain", "0.5"), ("mode", "--slow"), ("sample", "01")];
    assert_eq!(canonical(&[("cycles", "010"), ("sample", "01")]), owned(&plain));
    let gain = |gain| canonical(&[("cycles", "1"), ("sample", "a"), ("gain", gain)]);
    for (one, other) in [("1", "1.00"), ("0.5", "5e-1"), ("0", "-0.0")] {
        assert_eq!(gain(one), gain(other));
    }
    assert_ne!(gain("0.5"), gain("0.5000001"));
}

#[test]
fn sizes_are_read_with_their_units() {
    let sized = task("command = ['p']\nreserve = '1TiB'\nmax_output = '2 kB'");
    assert_eq!((sized.reserve(), sized.max_output()), (Some(1 << 40), 2000));
    assert_eq!(task("command = ['p']").reserve(), None);
}

#[test]
fn each_bad_value_gets_its_own_error() {
    use ValueError::*;
    for (param, value, error) in [
        ("type = 'int'", "1.5", NotInt),
        ("type = 'int'", "99999999999999999999", NotInt),
        ("type = 'int', min = 1", "0", BelowMin("1".into())),
        ("type = 'float', max = 2", "2.1", AboveMax("2".into())),
        ("type = 'float', max = 2", "NaN", NotFloat),
        ("type = 'bool'", "maybe", NotBool),
        ("type = 'string'", "a\0b", ZeroByte),
        ("type = 'string', pattern = 'a|b'", "ab", NoMatch("a|b".into())),
        ("type = 'string', pattern = '^a$'", "a\n", NoMatch("^a$".into())),
        ("type = 'choice', choices = [1, 'b']", "c", NotAChoice("1, b".into())),
        ("type = 'file'", "../keys", NotAnInput),
        ("type = 'file'", "/etc/hosts", NotAnInput),
        ("type = 'file'", "", NotAnInput),
    ] {
        let described: Param = toml::from_str(
            &param.replace(", p", "\np").replace(", m", "\nm").replace(", c", "\nc"),
        )
        .unwrap();
        assert_eq!(
            sealrun_protocol::param::check_value(&described.info, value).as_ref(),
            Err(&error)
        );
        assert_eq!(arg("{x}", param, value), Err(ParamError::Invalid("x".into(), error)));
    }
    assert_eq!(launch(SEQUENCE, &[]).err(), Some(ParamError::Missing("cycles".into())));
    assert_eq!(
        launch(SEQUENCE, &[("cycle", "1")]).unwrap_err().to_string(),
        "the task has no parameter \"cycle\"; it takes cycles, dry, gain, mode, sample"
    );
    assert_eq!(arg("{x}{x}", "type = 'string'", &"a".repeat(70_000)), Err(ParamError::TooLong));
}

#[test]
fn a_value_never_becomes_an_option() {
    let refused = Err(ParamError::LooksLikeOption("x".into()));
    assert_eq!(arg("{x}", "type = 'string'", "--delete"), refused);
    assert_eq!(arg("{x}-rf", "type = 'string'", ""), refused);
    assert_eq!(arg("{x}", "type = 'int'", "-9"), refused);
    assert_eq!(arg("{x}", "type = 'int', min = -20", "-9").unwrap(), "-9");
    assert_eq!(arg("--name={x}", "type = 'string'", "-a").unwrap(), "--name=-a");
    assert_eq!(arg("{x}", "type = 'file'", "-a").unwrap(), "\0/-a");
}

#[test]
fn what_is_left_out_gives_no_argument() {
    let text = r#"
        command = ["p", "{fast}", "{mate}", "--depth={depth}", "{region}", "run {depth}"]
        env.DEPTH = "{depth}"
        params.fast = { type = "bool", flag = "--fast" }
        params.mate = { type = "file", optional = true }
        params.depth = { type = "int", optional = true }
        params.region = { type = "string", optional = true, flag = "-r" }
    "#;
    for nothing in [&[][..], &[("fast", "FALSE"), ("mate", ""), ("depth", ""), ("region", "")]] {
        let bare = launch(text, nothing).unwrap();
        assert_eq!(bare.args, ["p", "run "]);
        assert_eq!((bare.env.len(), bare.has_inputs), (1, false));
        assert_eq!(task(text).canonical(&owned(nothing)).unwrap(), owned(&[("fast", "false")]));
    }
    let all = [("fast", "true"), ("mate", "b"), ("depth", "3"), ("region", "chr1")];
    let full = launch(text, &all).unwrap();
    assert_eq!(full.args, ["p", "--fast", "\0/b", "--depth=3", "-r", "chr1", "run 3"]);
    assert_eq!(full.env[0], "DEPTH=3");
    let refused = ParamError::LooksLikeOption("region".into());
    assert_eq!(launch(text, &[("region", "-x")]).err(), Some(refused));
    assert!(arg("{x}-rf", "type = 'int', optional = true, min = -1", "").is_err());
}

#[test]
fn a_value_in_an_output_is_no_pattern() {
    let text = "command = ['p']\noutputs = ['./qc/', '{x}.*']\n\
        params.x = { type = 'string', optional = true }";
    assert_eq!(launch(text, &[("x", "a*")]).unwrap().outputs, ["qc", "a[*].*"]);
    assert_eq!(launch(text, &[]).unwrap().outputs, ["qc"]);
}

#[test]
fn other_braces_are_left_alone() {
    for script in ["echo ${x} ${HOME}", "{ print $1 }", r#"{"a":{"b":1}}"#, "print(f'{y}')", "{}"] {
        assert_eq!(arg(script, "type = 'int'", "1").unwrap(), script);
    }
    assert_eq!(arg("{{x}}{x}{{print}}", "type = 'int'", "1").unwrap(), "{x}1{print}");
}

#[test]
fn a_bad_definition_names_its_cause() {
    for (text, cause) in [
        ("command = []", "must start with a program"),
        ("command = ['p']\npython = 'm:f'", "either `python` or"),
        ("command = ['p']\nwarm = '1m'", "only with `python`"),
        ("python = 'm.py'", "module:function"),
        ("python = 'm:f'\nwarm = '1m'\nrequire_key = true", "never `warm`"),
        ("python = 'm:f'\nparams.a-b.type = 'int'", "cannot have a `-`"),
        ("python = 'm:f'\nenv.PYTHONPATH = '{x}'\nparams.x.type = 'string'", "choose the module"),
        ("command = ['./run']", "full path"),
        ("command = ['p', '{smaple}']", "{smaple} is not a parameter"),
        ("command = ['{x}']\nparams.x.type = 'string'", "cannot choose the program"),
        ("command = ['p', '--{x}']\nparams.x.type = 'string'", "pick any option"),
        ("command = ['p']\nenv.PATH = '{x}'\nparams.x.type = 'string'", "choose the program"),
        ("command = ['p']\nenv.SEALRUN_OUT = 'a'", "sets SEALRUN_OUT itself"),
        ("command = ['p']\ntimeuot = '1h'", "unknown field `timeuot`"),
        ("command = ['p']\ntimeout = 'soon'", "`timeout` is not a time"),
        ("command = ['p']\nmax_output = '5TiB'", "at most 4 TiB"),
        ("command = ['p']\noutputs = ['../a']", "inside SEALRUN_OUT"),
        ("command = ['p']\noutputs = ['[a']", "the output \"[a\""),
        ("command = ['p']\noutputs = ['{x}']\nparams.x.type = 'file'", "after a file parameter"),
        ("command = ['p', '{x}a']\nparams.x = { type = 'bool', flag = '-x' }", "of its own"),
        ("command = ['p']\nparams.x = { type = 'int', default = 1, optional = true }", "left out"),
        ("command = ['p']\nslots = 0", "at least 1"),
        ("command = ['p']\nparams.x.type = 'text'", "unknown type \"text\""),
        ("command = ['p']\nparams.x = { type = 'int', min = 2, max = 1 }", "above `max`"),
        ("command = ['p']\nparams.x = { type = 'int', max = 1, default = 2 }", "default must be"),
        ("command = ['p']\nparams.x = { type = 'string', min = 1 }", "`min` does not apply"),
        ("command = ['p']\nparams.x = { type = 'string', pattern = 'a)|(b' }", "bad `pattern`"),
    ] {
        let error = toml::from_str::<Task>(text).unwrap_err().to_string();
        assert!(error.contains(cause), "{text}: {error}");
    }
}

#[test]
fn the_digest_follows_behaviour_only() {
    let digest = |extra: &str| task(&format!("{extra}\n{SEQUENCE}")).digest();
    assert_eq!(digest(""), digest("description = 'new words'\nslots = 2"));
    assert_eq!(digest(""), digest("max_output = '16GiB'"), "as under 0.4.0");
    for change in [
        "timeout = '1h'",
        "max_output = 5",
        "outputs = ['a']",
        "env.A = 'b'",
        "params.z.type = 'int'",
    ] {
        assert_ne!(digest(""), digest(change), "{change}");
    }
    assert_ne!(digest(""), task(&SEQUENCE.replace("0.5", "0.6")).digest());
    assert_ne!(digest(""), task(&SEQUENCE.replace("--cycles", "-c")).digest());
    let functions = ["python = 'm:f'", "python = 'm:g'", "python = 'm:f'\nwarm = false"];
    let digests =
        functions.into_iter().chain(["command = ['python3']"]).map(|it| task(it).digest());
    assert_eq!(BTreeSet::from_iter(digests).len(), 4);
}

#[test]
fn a_files_pattern_is_on_its_name_but_an_earlier_releases_job_still_runs() {
    let task = "command = ['cat', '{s}']\nparams.s = { type = 'file', pattern = 's.*' }";
    let task: Task = toml::from_str(task).unwrap();
    let given = |value: &str| [("s".into(), value.into())].into();
    assert!(task.check(&given("in/sample")).is_ok() && task.check(&given("s/budget")).is_err());
    assert!(task.launch(JobId::default(), &given("s/budget")).is_ok());
}

#[test]
fn tasks_that_seem_to_need_daemons_are_named_until_they_have_the_line() {
    let script = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&script, "pool <- parallel::makeCluster(2)").unwrap();
    let text = format!(
        "agent = {{ command = ['a'], linger = '1s' }}
        fit = {{ command = ['Rscript', {:?}] }}
        killer = {{ command = ['sh', '-c', 'a & b; kill -9 $!'] }}
        plain = {{ command = ['sh', '-c', 'a & b; kill $!'] }}
        settled = {{ command = ['a'], linger = '1s', daemons = [] }}",
        script.path()
    );
    let warnings = toml::from_str::<Tasks>(&text).unwrap().missing_daemons();
    let named = Vec::from_iter(warnings.iter().flat_map(|it| it.split(' ').nth(1)));
    assert_eq!(named, ["agent", "fit", "killer"]);
    let error = toml::from_str::<Task>("command = ['a']\ndaemons = ['/usr/bin/R']").unwrap_err();
    assert!(error.to_string().contains("takes programs' names"), "{error}");
}

#[test]
fn a_list_becomes_an_argument_for_each_file() {
    let define = |argument: &str, many: bool| {
        toml::from_str::<Task>(&format!(
            "command = ['gatk', '{argument}']\nparams.bams = {{ type = 'file', many = {many}, flag = '-I' }}"
        ))
    };
    let given =
        Params::from_iter(sealrun_protocol::param::list("bams", vec!["z/z".into(), "a/a".into()]));
    let args = define("{bams}", true).unwrap().launch(JobId::default(), &given).unwrap().args;
    assert_eq!(args, ["gatk", "-I", "\0/z/z", "-I", "\0/a/a"]);
    let repeated = ParamError::Invalid("bams".into(), ValueError::Repeated);
    assert_eq!(define("{bams}", false).unwrap().check(&given), Err(repeated));
    assert!(define("--in={bams}", true).unwrap_err().to_string().contains("argument of its own"));
}
